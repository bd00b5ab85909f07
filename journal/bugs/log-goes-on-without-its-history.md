# A log goes on from older disks, though the operator has named a later history

Found by a tester, a wrong answer. **Fixed.**

- **How it showed.** A restore had `--from` and the backup of a history of which no disk was left. One log waited for an accepted loss. Another, which the backup did not have, went on at once from the older disks.
  That history may have given out the same positions. And since a log had gone on, a mistaken `--from` stayed among the cluster's ancestors for good.
- **Cause.** Each log was judged only by what the backup or the archives said of that log.
- **Fix.** If no disk is of the parent, every log waits.
- **Tried.** To wait only if the backup shows that some log had gone on. A backup from the middle of a restore shows none, and says nothing of what came after it.
- **Tests.** `TestALogThatALostHistoryHadOnlyRebuiltDoesNotGoOnFromOlderDisks` and `TestABackupOfARestoreThatHadNotGoneOnNeedsADiskOfThatRestore`, in `test/sim`.
