# A copy is deleted if its segment's loss is accepted while the collector runs

Found in a review, a loss. **Fixed.**

- **How it showed.** A node returned with copies of segments that had since been archived. While it checked them, the archive lost the segments and an operator accepted that. The node deleted its copies, which were the only intact ones.
- **Cause.** The collector listed the records of accepted losses once for a whole bin. It reads each stale copy's segment at the rate of repair, so that list could be hours old.
- **Fix.** The collector lists the records again after it has read a segment.
- **What is left.** A bin is emptied in random order, so the copies of trimmed segments wait behind those reads, and new garbage waits for the next round. With 30 trimmed and 30 replaced copies, each a second's worth of the rate, the last trimmed copy went after 24 to 28 simulated seconds.
- **Tests.** `TestAReplacedCopyIsSetAsideIfTheLossIsAcceptedWhileTheCollectorReads` in `internal/control/repair`.
