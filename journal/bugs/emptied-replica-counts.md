# A replica that has lost its last write ends a segment beside an emptied one

Found by a model reviewing the code, a loss. **Open.**

- **How it showed.** In the simulator, on three nodes, n1 and n2 commit an append that n3 misses. n2 loses that write, and n1 returns empty. All three answer the seal, and the segment ends before the entry. It was not tried on real processes, where the embedded metadata store [waits for an operator](emptied-partner-counts.md) in the same case.
- **Cause.** Once all replicas have answered, the tally takes the word of a restarted one that nobody has refuted, even if the only other holder is damaged. Without witnesses nothing else knows of a disk's last moments.
- **What was tried.** Counting a damaged replica as absent keeps the entry. But a power cut that damages one copy then needs an operator, which broke two scenarios and at least five of 100 seeds. A fix has to tell an emptied disk from a damaged copy, and the simulator's operator has to vouch in that case.
- **Left to try.** A member's `Unrefuted` could count a partner as absent if that answers from another disk than the segment names. The witnesses' messages would have to say whether that disk was emptied or has gone back, or one rollback and a power cut would need an operator.
- **Tests.** `TestAReplicaThatLosesItsLastWriteDoesNotEndASegmentBesideAnEmptiedOne` in `test/sim`, which is marked.
