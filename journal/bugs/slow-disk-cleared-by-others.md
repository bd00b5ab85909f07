# A slow disk is cleared because the others are busy

Found by the suite, a delay. **Fixed.**

- **How it showed.** `TestABadDiskIsAFailedMachine` took 24 s to replace a slow disk's member. The new member was removed as not needed, and added again nine seconds later.
- **Cause.** This is inferred from the nodes' logs, in which the sound disks' commits took up to 150 ms. A disk had recovered once it was within five times of the others, even if only they had changed.
- **Fix.** It has recovered once it is below half of the limit that it exceeded, or within twice of the others.
- **Tests.** `TestASlowDiskHasNotRecoveredBecauseTheOthersAreBusy`, in `internal/engine`.
- **Cost.** None.
