# After an upgrade, a standby that was restored twice says FORKED for TRIMMED

Found by a model testing the operator's tools, a wrong answer. **Fixed.**

- **How it showed.** 0.2.1 restored a standby's cluster twice. After the upgrade, a reader below the trim point was told to discard what it had read, though nothing had been lost. 0.2.1 had told it `TRIMMED`.
- **Cause.** 0.2.1 drops a [branch](gap-hides-fork.md) that has not begun, and a standby's begin only with its promotion. The later rule took a restore without a branch for a fork without marks.
- **Fix.** A copy that has had marks from the first doubts no position that it has copied, before or after its promotion. A further restore gives the dropped branches back as ones that have not begun.
- **Rejected.** To doubt nothing at all there would hide a real fork: a restore from old records may have missed a promotion. So an ID is still refused if it has the mark of a restore after which that may have happened.
- **Cost.** If 0.2.1's own second restore missed a promotion, a trimmed reader of that history gets `TRIMMED`, as it did from 0.2.1.
- **Test.** `TestARestoreDoesNotForkWhatAStandbyHasCopied`, in `internal/meta/chain`.
