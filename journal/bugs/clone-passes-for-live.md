# A restore of the live disks goes on from a clone's archive or backup

Found by [the stories of restores](../restore-stories.md), a loss. **Fixed.**

- **How it showed.** Copies of a cluster's disks were started without a restore, took appends, and were archived or backed up. The live cluster then went on, and was later restored from its own disks.
  The restore asked nothing about histories. After the `accept-loss` that `status` advised, the log had the clone's entries at positions where the live log had acknowledged others. Those others were neither readable nor set aside.
- **Cause.** A clone has the live cluster's ID, so [the check of histories](../restore-parent.md) saw only one. The clone had opened more segments, and the rebuild begins from the highest that it finds.
- **Fix.** What an archive has beyond the disks must link back to the disks' last segment, and a backup must have no other segment in the place of one that the disks know to have committed.
  Anything else goes by the ID `detached`, and the restore waits for `--from` or `--ignore`. Much older disks look the same once the segments between have been trimmed, so they cause the question too.
- **The same kind.** If a log on the disks ended where the clone began, the restore [still took the clone's segments](clone-continues-lost-segment.md).
- **What is left.** A clone's backup that has trimmed all that the disks know causes no question if its last segment has fewer than two copies on nodes and is in no archive. The log stays read-only until an operator accepts a loss, and what the clone trimmed is set aside.
- **Tests.** `TestAClonesArchivedSegmentsWaitForTheOperatorsChoice`, `TestAClonesBackupWaitsForTheOperatorsChoice` and `TestABackupThatHasTrimmedAllThatTheDisksKnowIsDetachedThoughMachinesAreMissing`, in `internal/recovery`, and stories 4, 6 and 32.
