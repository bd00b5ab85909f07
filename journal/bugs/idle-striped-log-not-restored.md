# A striped log that has been idle stays read-only after a restore with every disk

Found in a review, a hang. **Fixed.**

- **How it showed.** A log on `striped` took no append for a minute after a handover. A restore with all the machines said that too few copies of its last segment were found, and only `accept-loss` ended that.
- **Cause.** A replica removes a file that has had no batch for a minute, and the begin goes only to the first stripe. The rebuild wanted the files of every stripe once any batch had committed.
- **Fix.** It wants a stripe's files only if a batch of that stripe is known to have committed.
- **Tests.** `TestAStripedLogThatHasBeenIdleSinceItsLastHandoverGoesOnAfterARestore`, in `test/sim`.
- **Cost.** None.
