# A log goes on from older disks, though the operator has named a later history

Found by a tester, a wrong answer. **Fixed.**

- **How it showed.** A restore had `--from` and the backup of a history of which no disk was left. One log waited for an accepted loss. Another, which the backup did not have, went on at once from the older disks.
  That history may have given out the same positions. And since a log had gone on, a mistaken `--from` stayed among the cluster's ancestors for good.
- **Cause.** Each log was judged only by what the backup or the archives said of that log.
- **Fix.** If the parent has gone on with any log, and no disk is of it, every log waits.
- **Limit.** A backup from a restore in which no log had yet gone on shows no such thing, so the logs go on from the disks after `--from`.
- **Tests.** `TestALogThatALostHistoryHadOnlyRebuiltDoesNotGoOnFromOlderDisks`, in `test/sim`.
