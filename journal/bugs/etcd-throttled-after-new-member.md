# A log on `etcd` crawls for half a minute after a member joins

Found by a model that ran heavy loads under faults, a stall. **Fixed.**

- **How it showed.** With nodes of 4 GiB and 20 MB of appends a second, a log fell to 2 MiB a second some 15 s after a disk was replaced. A first swap to `etcd` on five nodes did the same, with no fault at all.
- **Cause.** etcd counts a transfer of its database as under way for 30 s after it has ended, and compacts nothing meanwhile. [The brake on a member's memory](etcd-overload-memory.md) took those entries for a backlog.
- **Fix.** During that time [the leader compacts by itself](../../internal/meta/embedded/backlog.go), up to what every member has or is getting in the database.
- **Rejected on paper.** To ignore those entries leaves the memory unbounded for a receiver that really is behind. To lower etcd's private count would have it go below zero 30 s later.
- **Gain.** Three runs each by turns with `fcf9d654`, on 32 quiet cores and a tmpfs. The worst append after a replaced disk fell from 16.0, 24.3 and 16.7 s to under 0.05 s in each. In the swap it fell from 38.5, 24.9 and 24.9 s to the same.
- **Test.** `TestAfterATransferALeaderKeepsOnlyWhatSomeMemberStillNeeds`, in `internal/meta/embedded`. The marked test beside it now stops a member, since a transfer that nobody needs keeps nothing.
