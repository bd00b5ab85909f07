# A node retires with the only intact copy of a segment

Found in a review, a loss. **Fixed.**

- **How it showed.** A segment was archived while one of its nodes was away, and the archive's object was then damaged. The node returned and kept its replaced copy, since the segment could not be read. `node retire --wait` still said that the machine was safe to remove.
- **Cause.** A retirement looked only at the chains, and dropped the records in the node's bin unread.
- **Fix.** A node that any other hears, and whose disk works, retires only once its bin is empty. The retirement says so if it waits for that.
- **A node that stays down** still [retired after 30 s](restart-ends-a-retirement.md), with that copy. Now one other node first reads whatever has no live copy, or only one in an archive. Garbage does not name its segment, so that is all of every archive without a mirror, at the repair rate.
- **Also.** The collector decided once for a whole bin which garbage was fresh enough to delete unchecked, and might get to it hours later. Fresh garbage now goes first.
- **Tests.** `TestANodeDoesNotRetireWithTheOnlyIntactCopyInItsBin` in `internal/control/repair`.
