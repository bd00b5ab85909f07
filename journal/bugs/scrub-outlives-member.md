# After a disk fails during a scrub, the node's next member never gets its vote

Found later, a hang. **Fixed.** [The scrub](member-bit-rot.md) had brought it in.

- **How it showed.** `TestEveryKindOfFaultHasATurn` killed a disk and healed it. For the next ten minutes the `etcd` protocol had four voters and a learner.
- **Cause.** A commit failed, so etcd was wedged with its database locked, and the scrub waited for that lock for ever. A node has one scrubber, and a learner must pass it.
- **Fix.** A scrub fails a second after its member has wedged.
- **Tests.** `TestAScrubEndsThoughEtcdWedgesUnderIt`, in `internal/meta/embedded`.
- **Cost.** None.
- **Attack.** The test fails with the fix undone. Reading the host's other blocking calls found two more that could wait for ever, on etcd's list of members: `Redirect` and `HandOver`.
  They now end likewise, which `TestARedirectAndAHandOverEndThoughEtcdWedgesInAChangeOfMembers` shows.
