# A member whose disk lost a write, and then fails one, forgets its floor

Found in a review, leading to a loss. **Fixed.** It was not seen in a running cluster.

- **How it showed.** A restarted member counted [its floor](raft-member-loses-last-write.md) as reached while the entries that it had lost were still being written.
  If that write failed and the leader was lost too, the node started the member again on the same data with no floor, and it could vote for a log that lacked an acknowledged entry.
- **Cause.** The gate went by Raft's output, and not by the disk.
- **Fix.** A floor is reached once the entries have been synced.
- **Tests.** `TestAFloorIsReachedOnlyOnceTheDiskHasIt`, in `internal/meta/embedded`.
- **Cost.** None.
