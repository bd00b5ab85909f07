# A log that a restore never knew comes back after its name was deleted

Found by the simulator, once in 1,000 seeds with two restores each, a wrong answer. **Fixed.**

- **How it showed.** Only one machine had recorded a new log, and that machine missed a restore. The restored cluster used the log's name again, and deleted it. A second restore had the machine, and enabled its log. No entry was lost.
- **Cause.** Manifests record deletions by ID, and the first restore never learned this ID.
- **Fix.** A manifest lists the restored histories that its disk has served. A log is disabled if all the disks that remember it have missed a history which another disk has served. It also yields its name to a log of that history, where the clocks used to decide.
- **Rejected.** To record deletions by name. Nothing orders the lives of one name across a restore.
- **Cost.** Such a log needs `log confirm` even if its name was never used again.
- **Tests.** `TestALogThatARestoreNeverKnewIsDisabledOnceItsNameHasBeenDeleted`, in `test/sim`. `TestSeeds` showed it at `ca068e90`, with `-seed 7100463 -restores 2`.
