# A deletion that was abandoned stops its log at the next restore

Found later, a loss. **Fixed.** It came with [the fix of the endless deletion](endless-deletion.md).

- **How it showed.** A node was killed after it had announced a log's deletion, and before the seal. The log served on. A restore any time later disabled it,
  and could not decide its tail, so it went on only after `accept-loss`.
- **Cause.** Only a later segment shows a restore that an announced deletion never happened. While the seal came first, one always followed.
- **Fix.** A node that has recorded a deletion, and finds the same segment open 10 s later, has the log roll. It does so after a restart too.
  If the store is lost before that, the log is disabled, since nothing shows whether the deletion happened. But a deletion is announced for each open segment, so it cannot have removed a later one than it names,
  and after `log confirm` the log goes on with all its entries. At first it needed `accept-loss` there too.
- **Tests.** `TestADeletionThatWasAbandonedDoesNotStopARestore` and `TestALogKeepsItsTailIfItsDeletionWasAbandonedJustBeforeARestore`, in `test/sim`.
- **Cost.** A handover.
