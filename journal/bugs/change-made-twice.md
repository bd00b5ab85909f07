# One call deleted two logs

Found by a tester of [late changes](late-change.md), a loss. **Fixed.**

- **How it showed.** A `DeleteLog` was carried out, its answer was lost, and the client was paused. Others made and deleted the name 16 times, and made it again. The client woke and deleted that log too.
  A `CreateLog` brought back a log that had been deleted. Trims, cursors, policies, moves, swaps and retirements were made twice likewise, undoing what another caller had done between.
- **Cause.** The retry was `STALE`, rightly, and the clients then sent it with a new revision. Also, the first attempt at a swap left no mark, so its retry swapped again once a trim had dropped the first one's segment.
- **Fix.** After an attempt that had no answer, both clients take `STALE` as `UNKNOWN`, and the HTTP recipe says so. A node whose own write to the store may have won says so with the value 1.
  Accepting a loss and vouching are still sent again, since nothing undoes them. So was [taking archives](archives-taken-twice.md), wrongly. A swap's first attempt [leaves a mark too](given-up-swap-undoes-later.md).
  So that a lost answer alone costs nothing, a cursor that is already in place succeeds, the loser of a race to make a log still gets `LOG_EXISTS`, and only the step that decides a change leaves a mark.
  The 16 remembered deletions stay, since clients and nodes of 0.1.0 have nothing else.
- **Tests.** `TestAChangeWhoseAnswerIsLostIsMadeOnce` and `TestARetirementWhoseAnswerIsLostIsAskedForOnce`, in `internal/serve/grpcapi`, and one of the first name in Python; `TestAnAttemptThatMayHaveWonSaysSo` and `TestOnlyTheStepThatDecidesAChangeStopsItsRetry`, in `internal/meta/metastore`.
- **Cost.** A change may end in `UNKNOWN` before its deadline, if an attempt fails and the same thing is changed or the store restored meanwhile. So may the making of a cursor, if its retry goes to a node that has just started,
  and an archiving whose log has rolled. The `replica` package repeats its own changes then, and `verify` those that overlap a restore. Each swap writes one more key.
