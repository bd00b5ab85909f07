# A member of the `etcd` protocol whose disk loses its last write loses an acknowledged entry

LIM2, Raft's half, a loss. **Fixed.**

- **How it showed.** n3 is frozen, and n1 and n2 acknowledge an entry. All are killed, and n2's data for the protocol goes back by that one write.
  With all three started together, n2 and n3 may elect a leader that lacks the entry. The metadata store did the same, and so did five voters.
  Under a leader that had stayed up, etcd panicked at the first heartbeat.
- **Cause.** Raft's acknowledgements wait for no witness. A member was let in on the counts that its partners had heard, and the extent of its log is
  recorded only about twice a second. An election then takes the first majority, and does not wait for the member that has the entry.
- **Fix.** A restarted member hears no Raft message until its partners have reported their terms and last entries. The highest are its *floor* (`members/floor.go`).
  A gate before its Raft (`embedded/gate.go`) then lets it follow no earlier leader, and vote only in later terms. Until its log reaches the floor it votes for none that does not, its own included.
  The member with the newest log can always be elected, so a power cut of all does not deadlock.
  - Hearing three of four is not enough by itself. The silent one may be a leader or a candidate that holds the forgotten word, and completes its majority later.
    So the three first move on by two terms; a node whose member is not running saves that term for it. To make two enough, a member that grants a pre-vote takes up the candidate's present term.
  - A leader that counts on entries which the member has lost is answered from a later term, and steps down. The member keeps its membership, so this works with two voters too.
  - A node acts on a voter's removal only once an entry has been committed without that voter, which until then keeps its data and is still asked. A node that is stopping waits up to 2 s for the others to get that far.
  - etcd has no hook for a gate. `embedded/server.go` makes the server without package `embed`, and replaces a private field before it starts.
- **Tests.** In `test/e2e`: `TestAMemberOfTheEtcdProtocolThatLosesItsLastWriteLosesNoEntry`, and for both clusters `TestThreeMembersDoNotElectALeaderThatLacksAForgottenWrite`, `TestFiveMembers...`,
  `TestAMemberThatForgetsAWriteUnderALiveLeaderCatchesUp` and `TestAnOperatorsWordEndsTheWaitForTheNewestLog`. The second vote and the silent leader are staged by `TestRaftOutlivesADiskThatGoesBack`,
  which runs real Raft behind the gate and the comparison, under random faults. The case of a removal was found by reading, and no test stages it. The simulator now takes a member's log back with the rest of its disk, and `verify` by as little as a millisecond.
  `spec/raft.pml` has the floor and the fence, and breaks without either.
- **Attack.** `verify` with restarts and rollbacks, on three, four and five nodes, found that a member waited for ever to fence one that had been removed.
  `TestAMemberRestartsAfterAnotherWasRemovedWhileAThirdIsDead` has that case.
- **Attack.** That randomized test passed 50,000 runs each on three, four and five voters, which do not change in it. It fails with each of 13 rules removed. It passes without four more, which seem to be margins:
  the two rules on pre-votes, the fence's second term, and the wait until that term is synced. Reading found that a first voter whose disk goes back to before the second was promoted elects itself, which takes no message.
  The gate now withholds its ticks and campaigns too: `TestAMemberThatForgetsTheSecondVoterDoesNotElectItself`.
- **Cost.** A restart takes one more round trip, and one more read of the last file of the member's log. With four voters or more, a restart while another is down costs an election.
  With three, if the only member with the newest log is lost before a restarted one has caught up, the cluster waits for it or for `node vouch`, and `status` says so.
  So it does, by reading, if a power cut leaves the newest log on a learner that was being promoted, on a voter just removed from three, or on a member that cannot start.
  A removal costs each node one empty write. `node.json` may have a `fence`, and there is a new call between nodes. One of an earlier build is taken to have an empty log, so the promise holds once all are upgraded.
