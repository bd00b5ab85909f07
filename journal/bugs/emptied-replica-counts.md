# A replica that has lost its last write ends a segment beside an emptied one

Found by a model reviewing the code, a loss. **Fixed.**

- **How it showed.** In the simulator, on three nodes, n1 and n2 commit an append that n3 misses. n2 loses that write, and n1 returns empty. All three answer the seal, and the segment ends before the entry. On real processes it showed only in the attack below, and the embedded metadata store [waits for an operator](emptied-partner-counts.md) in the same case.
- **Cause.** Once all replicas have answered, the tally takes the word of a restarted one that nobody has refuted, even if the only other holder is damaged. Without witnesses nothing else knows of a disk's last moments.
- **Fix.** A replica that is empty or damaged does no more for a restarted one than an absent replica would. The seal waits, and `status` names `node vouch`. The node that seals decides that, so it holds beside replicas of 0.2.0 too.
  A replica whose whole disk was found to be an older copy says so in its report, and still counts. To hide an entry beside it takes two rollbacks, which [the guarantees](../../docs/guarantees.md#empty-and-older-disks) exclude.
- **Why it must wait.** Take a run in which the append never reached n2, and n1 lost its disk in a power cut. Every node holds the same bytes as above.
- **What was tried.** The first attempt counted every damaged replica as absent, and was dropped because scenarios and seeds then stalled. They had no operator. One now vouches, but only after a seal that all replicas answered has asked for that because one has lost data.
- **Attack.** A directory whose counter was gone or garbled was refuted, and so passed for an older copy, though its copies might be gone too. It now counts as emptied, for its Raft members as well: `TestADirectoryThatLostItsCounterHasNotGoneBack`, in `node`.
- **Tests.** `TestAReplicaThatLosesItsLastWriteDoesNotEndASegmentBesideAnEmptiedOne` in `test/sim`, and `TestNoDiskThatLostItsLastWritesDecidesATailBesideDamagedOnes` in `quorum`.
  Nine older scenarios and five tests in `test/e2e` expected three nodes to resume by themselves after a power cut or a restore that cost a disk. They now have that operator, and four of them require the wait.
- **Cost.** On three or four nodes, a power cut or a restore needs an operator if it also empties a disk, damages a copy of an open segment, or puts back only a part of a data directory.
  So does the rollback of a whole disk if 0.2.0 detected it, or if it goes back to before an earlier rollback was detected. `node.json` may have the fields `went_back` and `lost_counter`, which 0.2.0 ignores.
