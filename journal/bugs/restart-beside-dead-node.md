# A log waits for `node vouch` though a majority is up on intact disks

Found by a model testing the core, an outage. **Partly fixed.**

- **How it showed.** On three or four nodes, one is gone and another restarts. On five, two are gone and a third restarts. The log served nothing, not even a read of a sealed segment, until a missing machine returned or `node vouch` was run.
  [A power cut during a change of voters](raft-member-loses-last-write.md) can do the same. Nothing is lost. A client library's error named only a timeout or a refused connection.
- **Cause.** The restarted node and the missing one could have formed a majority of which no other node heard. So nothing proves that the restarted disk is not [an older copy](older-disk-decides.md),
  and neither the metadata store nor a seal can count on it. A read waited too, since it needed the store or a tail check to show that its log had not been deleted.
- **Fix for a restart of the process.** It needs no operator: see [the memo](../memo.md). What follows is about a reboot.
- **Fix for reads.** A read that has a `log_id`, as every resumed read has, now also takes the nodes' word for that. A deletion or a trim is saved on two nodes, so it is enough that all but one know of none.
  Such a read gets the entries that its node knows to be committed. No rollback can make those wrong: at worst it hides a deletion, and the reader gets the true entries of the log that it named.
- **Fix for callers.** Every node's heartbeat says what its member of the store waits for. The errors of appends, tail checks and reads repeat that, over gRPC and HTTP, and name the nodes that are down.
  Where only a vouch is missing, every node makes the same short line of those heartbeats, and the three clients report that alone. It names `node vouch --all`.
  Otherwise they keep the last failures of three nodes, so a dead one does not hide it. A command that gives up also prints the problems that `status` has.
- **Why the rest must wait.** Take a run in which n1 is paused while n2 and n3 delete the log, make it again and append. Then n3 dies, and n2 restarts on its disk from before the pause.
  n1 and n2 hold the same bytes as if nothing had happened. A tail check would miss the append, another append would take its position, and a read by name would return the deleted log's entry.
- **Still open.** Appends, tail checks and reads by name wait, and so does a read whose range ends beyond what its node knows to be committed. A node that has restarted serves no read, since only the store has the chains. So after a power cut none does.
  With `--certs`, reads stop after about 10 s too, since the restarted disk could have lost a revocation. The nodes then refuse every access token, with that same line.
  There was no time to try two things. Nodes could save their chains. And the nodes that are left could record, as soon as one falls silent, that it is part of no majority until they have let it back, though that cannot help if the two faults come together.
- **Bugs in the first fix.** It let three nodes of five answer, and had a deletion saved on three. A model testing it retired a node unknown to three, deleted the log with the other two, and still read it. Three full disks also refused a deletion.
  That part was undone, so with two nodes gone no read is served. The same model read below a trim at a node that had missed it, so the nodes now compare trim points too.
- **Cost.** None.
- **Tests.** `TestAMajorityThatWaitsForAVouchServesReadsByIDAndTellsOtherCallersWhy` and `TestACommandThatGivesUpBesideADeadNodeNamesTheVouchThatItNeeds`, in `test/e2e`. `TestAReadByIDNeedsNeitherTheStoreNorASequencer`, `TestAReadByIDGetsNothingThatAnotherNodeKnowsToBeGone` and `TestThreeNodesOfFiveServeNoReadByID`, in `test/sim`.
  `TestTwoIntactNodesOfThreeServeThoughOneHasRestarted`, in `test/sim`, is marked. It has only the case of three nodes, whose machines keep no memos.
