# A restore takes a log whose deletion is forgotten for a second history

Found by a tester of the fixes, a false refusal. **Partly fixed.** Nothing is lost.

- **How it showed.** With an own etcd, one node was down while a disk was replaced, a log was deleted and made again, and 1,050 more were deleted. A restore with all five machines rebuilt nothing, and blamed the node with the new disk. One without the node that had been down worked.
- **Cause.** Manifests keep the last 1,024 deletions. The old log then looks like one that [a store which had gone back](emptied-nodes-pass-for-intact.md) had never known. So that fix caused this. It stays, since its bug gave up intact entries.
- **Fix.** A log's head, and each manifest's record of it, name the last 16 logs that were deleted under its name. A restore takes those for deleted. A store that had gone back cannot name a log that it never knew.
- **What is left.** A log that an earlier version deleted or made again, or that was made again over 16 times while the node was down. To believe a manifest whose list of deletions is full would bring that bug back in any cluster that has deleted so many logs.
- **Cost.** An optional field in a head and in a manifest.
- **Tests.** `TestALogNamesTheOneThatItHasReplaced`, in `internal/recovery`, and `TestAManifestNamesALogsForerunnerThroughARestore`, in `test/sim`. For what is left, `TestALogWhoseDeletionIsForgottenIsNoSecondHistory`, in `internal/recovery`, is marked as expected to fail.
- **The same kind.** It stops likewise if every disk that recorded the deletion was replaced while that node was down. The manifests are then just those that a store which had gone back would leave.
  `TestALogWhoseDeletionWasOnlyOnReplacedDisksIsNoSecondHistory`, in `internal/recovery`, is marked too.
- **Second fix.** The message stated that the store had gone back, and told the operator to move away the disks with the true log. It now names the nodes that know each log, and says what to do in either case.
- **Third fix.** In the simulator's seed 245, only a node that missed the restore knew the latest log of a name. The restored cluster deleted that name and made it again, and the node returned beside a replaced disk.
  A log whose record names no rebuild was made in that record's store. If that is a restored store in which the other log has never gone on, no store has gone back.
  The test is `TestALogThatWasMadeInARestoreWhichItsNamesakeMissedIsNoSecondHistory`, in `internal/recovery`. The proof is gone once a further restore has rebuilt the new log, and then it still asks.
- **Why it must ask.** In both marked tests, two runs leave the same manifests. In one, b is down while the log is deleted and made again, and the other disks are replaced. In the other, b is down, the store is put back to before the log was made,
  new disks join it, and a program makes the log again. The first log is unwanted in one run, and holds confirmed entries in the other. Only a record of the deletion tells them apart. None can be had for deletions that are past. To keep more than 16 was not tried.
