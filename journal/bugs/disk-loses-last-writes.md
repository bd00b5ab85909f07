# A replica whose disk loses its last moments cuts acknowledged entries off the log

LIM2, a loss. **Fixed.** That is for `quorum` and `striped`. [Raft's half](raft-member-loses-last-write.md) has a fix of its own.

- **How it showed.** On five nodes a busy replica went back to its disk from just before a cut, and its partner was silent for the
  second of a seal. About 200 acknowledged entries were gone. A last write that read as zeros did the same, on a quiet log too.
- **Cause.** A busy replica waited only for the count of the tick before last, and a quiet one for a count from *before* its write.
  Without witnesses nothing waited at all, yet a partner that had answered with a stale count, and then died, vouched for the disk.
- **Fix.** With witnesses, every acknowledgement waits until two of them keep a count that was taken after the sync, and whose record has the
  copy's extent. Without them a count vouches for no replica: it counts only when another replica of each of its majorities answers the
  same seal. So that this is no lasting risk, a segment without witnesses is replaced as soon as one of its replicas has restarted.
- **Tests.** `TestABusyReplicaOnItsDiskFromBeforeACutLosesNoEntry`, in `test/e2e`. `TestABusyReplicaThatGoesBack...`, `TestAReplicaWhoseLastWriteReadsAsZerosCutsNothingOff`,
  `TestAPartnersStaleCountVouchesForNoReplica` and `TestThreeNodesOutliveADeathJustAfterARestart`, in `test/sim`. `TestNoDiskThatLostItsLastWritesDecidesATailWithoutTheAbsent`,
  in `quorum`. The models break with `BUG_COUNT_BEFORE_SYNC` and `BUG_STALE_COUNT_VOUCHES`.
- **Cost.** Speed, on five nodes or more: three fsyncs in series for one, and a round trip more. At 150,000 appends a second [the median went from 4 ms to 8](../runs/cost-of-the-fixes.md), and the nodes use a fifth more processor time. In the simulator an entry takes 4.6 round trips to reach a reader, where it took under 4.
  Each node rewrites its counter all the time while it or a neighbour takes appends. Availability, without witnesses: a replica that dies between another's restart and
  the handover that follows leaves the log waiting for it or for `node vouch`. Each restart there costs a handover at once, which used to come after 2 s. A seal's report has one more kind of answer.
- **Attack.** A busy replica of real clusters [went back by as little as milliseconds](../runs/sweep-after-older-disks.md), with and without witnesses, while its partner was dead. Nothing was lost.
