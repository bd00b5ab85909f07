# During an upgrade, a copy is deleted on the word of another node's memory

Found in a review, a loss. **Fixed.**

- **How it showed.** A node returned with a copy that repair had replaced, while the segment's holders still ran `110b5a70`. They answered its reads from memory, so it deleted its copy even if their files were damaged.
- **Cause.** That build cannot be told to [drop a copy from memory](thinning-trusts-memory.md), so a failure of that call was ignored until the upgrade had been confirmed. A holder that seemed down was not called at all, and could still answer a read.
- **Fix.** The check reads only from holders that have said that they dropped the copy, at any cluster version.
- **Cost.** A replaced copy stays, and its node does not retire, until a holder of that segment has been upgraded.
- **Test.** `TestAReplacedCopyStaysUntilAHolderCanDropItsMemory`, in `internal/control/repair`.
