# A swap that cannot be met stays pending for ever, and blocks every repair and roll of its log

CORE5, a hang. **Partly fixed.**

- **How it showed.** `swap --nodes n1,n6,n7`, where n6 and n7 had dead or hung disks, never ended. Meanwhile a dead replica was not replaced and a full
  segment did not roll. If those disks were only slow, the log was stopped for 1.5 s in every 3, without end.
- **Cause.** Named nodes ranked first unless they were down. A pending swap took the place of every other handover, and a fallback that succeeded reset its backoff.
- **Fix.** A named node whose disk is bad or full, or that is stopping or cut off, is passed over like one that is down. A swap that fails all the same is set aside for as long as it has been
  failing, up to 30 s. Other handovers go on meanwhile as if it had not been asked for, and `status` says why it fails and how to call it off.
- **Later.** The handover that mends the log after such a failure often chose the swap's nodes again, since they were the emptiest. The log then stood still for 9 s instead of 1.5, and could leave a sound sequencer.
  A change of timing showed that in the last test below. Those handovers now prefer the healthy nodes of the open segment, and the test holds on 18 seeds.
- **Tests.** `TestALostReplicaIsReplacedThoughASwapNamesNodesWithDeadDisks`, in `test/e2e`. `TestASwapOntoBadDisksHoldsUpNoOtherHandover`,
  `TestASwapThatCannotBeginDoesNotStopTheLogOverAndOver` and `TestASwapThatKeepsFailingIsSetAsideForEverLonger`, in `test/sim`.
- **Cost.** A swap may succeed on other nodes than it named, and its answer says which. One that has long been failing is made up to 30 s after the fault has ended.
- **What is left.** A swap whose begin never commits still stops the log for 1.5 s at each attempt, until it is called off. `TestASwapWhoseBeginNeverCommitsCeasesToStopTheLog`, in `test/sim`, is marked.
  No fix has been tried yet. After one failure, try committing a trial batch on the swap's nodes before the open segment is sealed.
  Those very nodes may then fail to delete it, and no sweep removes a copy that no chain names. So the trial must first be recorded as garbage, and a restore must know to ignore it.
