# A log waits for `node vouch` though a majority is up on intact disks

Found by a model testing the core, an outage. **Open.**

- **How it shows.** On three or four nodes, one is gone and another restarts. On five, two are gone and a third restarts. The log takes no appends until a missing machine returns or `node vouch` is run.
  [A power cut during a change of voters](raft-member-loses-last-write.md) can do the same. Nothing is lost. On real processes, even a read of a sealed segment got no answer in 15 s. The simulator answers that read.
- **Cause.** The restarted node and the missing one could have formed a majority of which no other node heard. So nothing proves that the restarted disk is not [an older copy](older-disk-decides.md).
- **Reads must wait too.** Take a run in which n1 is paused while n2 and n3 delete the log, make it again and append. Then n3 dies, and n2 restarts on its disk from before the pause.
  n1 and n2 hold the same bytes as if nothing had happened, and a read of position 0 would return the deleted log's entry. The simulator answers only because its metadata store is not on those nodes.
- **What the caller is told.** A command that gave up said to check that a cluster runs. It now asks for `status`, for at most 5 s more, and prints the problems, which name `node vouch`:
  `TestACommandThatGivesUpBesideADeadNodeNamesTheVouchThatItNeeds`, in `test/e2e`. A client library's error still has only the last failure.
- **Not tried.** No fix of the wait has been tried yet, and serving at once would bring that loss back. Try having the nodes that are left record, as soon as one falls silent, that it is part of no majority until they have let it back.
  That cannot help if the two faults come together.
- **Test.** `TestTwoIntactNodesOfThreeServeThoughOneHasRestarted`, in `test/sim`, which is marked. It has only the case of three nodes.
