# A disk that the other nodes could refute decides a tail, if every replica answers

LIM3, a loss. **Fixed.**

- **How it showed.** The only replica of a log came back on an older disk. The log went on from the old end and gave positions twice,
  with no `LOST`, though both other nodes had heard a later count. Two older disks of three did the same beside three running witnesses.
- **Cause.** When all replicas answered a seal, any disk that was not known to be damaged counted as sound. The seal raced the refutation,
  and a disk that had been refuted still counted until its node had restarted.
- **Fix.** A restarted replica is sound only once its partners have answered it, every other node has been asked, and none has refuted it.
  The only replica of a log has no partners, so it waits for every node, or for its quorum of witnesses. `status` advises `node vouch` only where that would decide the tail.
- **Tests.** `TestTheOlderDiskOfALogsOnlyReplicaDecidesNoTail` and `TestTwoOlderDisksThatEveryWitnessCanRefuteDecideNoTail`, in `test/sim`.
  `TestDisksThatHaveNotBeenComparedDecideNoTailThoughAllAnswer`, in `quorum`, and `TestTheOnlyReplicaWaitsForEveryNode`, in `vouch`. `spec/vouching.pml` breaks with `BUG_UNCOMPARED_IS_SOUND`.
- **Cost.** Availability. A node that restarts while another is silent waits a second longer before its member votes or its disk counts.
  A log with one replica waits for `node vouch` if that replica restarts while any other node is down and not retired, or two are if there are witnesses.
- **Attack.** Each branch of the tally was read against one rollback, and both scenarios fail if a disk that was not compared counts again. Nothing was found.
