# A restore of a standby's cluster leaves a cursor at the source

Found by a model testing the operator's tools, a leak. **Open.**

- **How it shows.** The standby's cluster is restored, and its copier is started again. The copier sets a second cursor, and the first holds the source's trims until `cursor delete`. Nothing is lost.
- **Cause.** The cursor's name has the ID of the standby's cluster, which a restore changes.
- **What was tried.** A name with only the log's ID would survive the restore. But a rehearsed restore has that ID too, and nothing tells it from a real one. A copier of the rehearsal would then move the live standby's cursor, and delete it at a promotion, which loses entries.
  So the copier only names the old cursor in a warning, if that has the standby's ID.
- **Why it takes an operator.** No node and no copier can tell these two runs apart. In both, the standby's cluster and its copier stop at position 5, a cluster is restored from its disks as they are then, and a new copier takes that to position 9.
  In one run those were the only disks, and the old cursor should go. In the other they were copies, and the first cluster starts again later and needs position 5. Only the operator knows, and `cursor delete` is how they say it.
- **Tests.** `TestARestoreOfAStandbysClusterLeavesNoCursorBehind`, in `test/e2e`, is marked as expected to fail.
