# After a loss, a replica whose store is not mounted gives up what its snapshots hold

Found in a review, a loss. **Fixed.**

- **How it showed.** In a test. The log lost its end, with a snapshot inside that and the word that it was written. The replica started with an empty directory in place of its store, and corrected away commands that the snapshot held.
- **Cause.** Only the cursor was left to tell of the snapshots. A replica whose store looked empty set it back to 0 as it started. And it stands at the older of two snapshots, which may lie before the gap.
- **Fix.** While the log has a gap that no snapshot in the store covers, a start leaves the cursor where it is. A replica whose store lacks the snapshot at that cursor waits at the gap, until the snapshots are back or for `db vouch`.
  A restore may have lost the cursor, so it also waits if the store lacks the last snapshot that the log before the gap tells of, or is a directory to which no replica has ever written.
- **Tests.** `TestAReplicaWhoseStoreIsNotMountedGivesNothingUp`, `TestAReplicaOnABareMountPointGivesUpNothingOfAFirstSnapshot` and `TestAReplicaWithNeitherItsStoreNorItsCursorGivesNothingUp`, in `replica`.
- **Cost.** A database that has lost both its snapshots and part of its log needs `db vouch`.
- **Since.** [Every correction waits for a vouch](lone-holder-taken-back.md), so these signs only serve to warn the operator.
