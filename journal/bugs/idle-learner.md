# A member that joins an idle cluster never gets its vote

Found later, a hang. **Fixed.**

- **How it showed.** After a wipe, in a recorded run, a node was added to the `etcd` protocol as a learner. `status` then said "4 vote, not 5" for two minutes,
  and the node logged "too many requests" every 10 s.
- **Cause.** etcd counts a snapshot as applied only once an entry follows it, and refuses a member's proposals while 5,000 entries seem to wait.
  No log was on the protocol, so none followed, and the learner could not announce itself.
- **Fix.** A member that stands still for a second, short of what is committed, proposes an empty entry straight to Raft.
- **Tests.** `TestAMemberThatIsSentASnapshotOfAnIdleClusterCountsItAsApplied`, in `internal/meta/embedded`.
- **Cost.** A member whose database is held up adds an empty entry every other second.
