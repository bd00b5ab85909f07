# A restore of older disks leaves out what was archived since

Found in a review, a loss. **Fixed.**

- **How it showed.** Three nodes were put back on copies of their disks from when a log had 4 entries, and restored with an archive that had 12. The cluster was healthy and the log went on from the copies,
  without the other 8. Their objects stay in the archive, but their positions are free to be given again.
- **Cause.** The [fix for rehearsals on 0.1.0](rehearsal-replaces-live-log.md) withheld every archived segment that names no restore and that no node has got as far as. Disks that all go back refute none of each other,
  so the log's own segments looked like that. Before that fix the log kept them.
- **First fix.** A description says that its writer would have named a restore. Such a segment is not withheld, unless the nodes say that the log has come through a restore, or another cluster owns its part of the archive.
  The log then shows it, and is read-only until the loss of its end is accepted.
- **What that left.** The segments of 0.1.0 look just like its rehearsals', and so do those that followed a restore of which no disk has heard. Both were still left out without a word.
- **Fix.** Such segments show [another history](../restore-parent.md), so the restore waits. `--from` keeps them, and `--ignore` leaves them out.
  Nothing shows the entries that were never archived: [the promise](../../docs/guarantees.md#5-faults-cost-time-not-answers) does not cover several disks going back.
- **Tests.** In `internal/recovery`: `TestARestoreOfOlderDisksKeepsWhatWasArchivedSince`, `TestASegmentThatFollowedNoRestoreIsNoPartOfALogThatHasHadOne` and `TestAnArchivedSegmentOfAnotherHistoryWaitsForTheOperatorsChoice`.
- **Cost.** An optional field, of 15 bytes in each segment. Copies of all the disks that are started without `metadata restore` pass for the live cluster, so keep those away from its archive.
