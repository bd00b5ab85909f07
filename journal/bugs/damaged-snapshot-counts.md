# A damaged snapshot counts among the two that are kept

Found later, leading to a loss. **Fixed.**

- **How it showed.** One bit of the newest snapshot was flipped. At the next snapshot the good older one was deleted and its log trimmed, without a warning. After a second flipped bit the database could not start.
- **Cause.** The replicas counted snapshots by their names, and read only their headers.
- **Fix.** A snapshot [counts only once it has been read back](../reading-back.md), with all its pieces. A replica that finds a damaged one logs an error, keeps the older one and its log, and has the damaged one replaced.
- **Attack.** The first fix called for a new snapshot whenever the newest was damaged. A damaged one from beyond the log's tail, such as a rehearsal's, stays the newest, so snapshots were written without end.
- **Tests.** Those in `replica/readback_test.go`.
- **Cost.** Each snapshot's writer reads two snapshots. A replica of `110b5a70` still counts by names when its turn comes. So replicas with a higher `CommandVersion` read back each snapshot that it writes, and replace a damaged one at once: `TestTheSnapshotOfAnOlderReplicaIsReadBack`.
