# A dead node retires although all the live replicas have the same damage

Found in a review, a loss. **Fixed.**

- **How it showed.** A node was dead, and repair had replaced its copy of a segment. Then the same batch was damaged in all three live copies. The node retired, and its machine, with the only intact copy, was said to be safe to remove.
- **Cause.** [The check for a dead node](dead-node-retires-unchecked.md) took the chain's word that a segment with two copies in reach was whole. It also passed over any copy that had been replaced in the last 30 s.
- **Fix.** Both exceptions are gone. Every segment of which the dead node has a replaced copy is read from the disks before the node retires.
- **Cost.** One node would take two hours to read a terabyte at the default rate. So the segments are dealt among their holders, which each read at that rate. By arithmetic, retiring a dead node now takes about twice as long as its repair.
  Until an upgrade is confirmed, one node reads them all.
- **Tests.** `TestADeadNodeDoesNotRetireWhileAllLiveReplicasShareDamage` and `TestTheLiveReplicasShareTheReadsForADeadNodesRetirement`, in `internal/control/repair`.
