# The Raft example loses an acknowledged append when a server returns with an empty disk

DB11, a loss. **Fixed.**

- **How it showed.** One server came back wiped while another was down. It elected the third, which was behind, and an acknowledged append was gone
  although two of three disks survived.
- **Cause.** Every start bootstrapped a directory that had no state, and trusted one that had.
- **Fix.** `Bootstrap`, or `raftd -bootstrap`, is a step of its own, which exits. A server refuses to start on a directory with no state. With state, it first asks
  all the others how far they are. It then votes neither in their terms nor for a shorter log.
- **Tests.** `TestAServerWithAnEmptyDiskCostsNoAcknowledgedAppend` and `TestAServerWithAnOlderDiskCostsNoAcknowledgedAppend`, in `examples/raftloglet`.
- **Attack.** The first fix only refused an empty disk. A server on an older copy of its disk still voted, and lost the same append.
  Found in a review: of five servers it then asked only three, and could miss a leader that had counted its word for an entry which nobody else had yet: `TestAServerThatStartsHearsFromTheLeaderHoweverManyOthersAnswer`.
- **Cost.** One more step before the first start. A server that starts while another is down waits for it, or for `raftd -vouch`.
  The example cannot replace a server that has lost its disk.
