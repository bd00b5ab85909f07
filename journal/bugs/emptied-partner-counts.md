# A voter that has lost its last write takes the word of an emptied one

Found by the simulator, a loss. **Fixed.**

- **How it showed.** Seeds 42008461 and 42010642 of `a9582569` go the same way. n3 loses power, and n1 and n2 commit without it. Both are killed, and n1's disk goes back. Before n2 can refute that, it gets an empty disk. n1 and n3 may then elect a leader that lacks the write.
  On real processes, both the metadata store and the `etcd` protocol answered a linearizable read without an acknowledged write.
- **Cause.** A restarted member takes [its floor](raft-member-loses-last-write.md) from its partners' logs. A partner with no data reported an empty log, and that counted as an answer, though it alone may have had the write.
- **Fix.** Such a partner counts as silent until the others have removed it. One of three then waits, as it does for a dead partner, and `status` names `node vouch`. With four voters or more the rest do without it, behind a fence.
- **What was tried.** At first a partner whose disk had been found to be an older copy counted as silent too. Then one rollback and a power cut needed an operator, and a restore stopped if one of its initial members was refuted. That case takes two rollbacks, which [the guarantees](../../docs/guarantees.md#empty-and-older-disks) exclude, so such a partner says that it has gone back, and still counts.
- **Attack.** A node whose `segments` volume alone was empty, or whose label or Raft log was damaged, passed for one that had gone back, and a position on `etcd` was given twice. Both now count as emptied, the first even once its volume is mounted again:
  `TestADirectoryWhoseVolumeIsEmptyHasNotGoneBack` in `node`, and `TestADamagedLogDoesNotPassForAnOlderCopy` in `internal/meta/embedded`.
- **Tests.** `TestAMemberThatForgetsAWriteDoesNotTakeAnEmptiedPartnersWord` and `TestAnOperatorsWordEndsTheWaitForAnEmptiedPartner` in `test/e2e`, and `floor_emptied_test.go` in `internal/meta/members`.
  Two older tests expected three voters to resume by themselves after a power cut with one empty disk. They now require the wait, and then vouch.
- **Cost.** On three or four nodes, a restart between the loss of a voter's data and its replacement needs an operator. So does a power cut that costs a disk. With five voters such a restart costs an election, and needs an operator if a second voter is empty or off. 0.2.0 resumed in all these cases, but no node can tell them from the run above. `node.json` may have a field `renewed`, which 0.2.0 ignores.
