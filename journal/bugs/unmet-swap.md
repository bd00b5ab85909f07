# A swap that cannot be met stays pending for ever, and blocks every repair and roll of its log

CORE5, a hang. **Fixed.**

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
- **The last part.** A swap whose begin never committed still stopped the log for 1.5 s at each attempt. A node at which a swap has failed now tries it again only once an append on the swap's nodes has been acknowledged in time.
  That append has no batches, so it takes the same connections, sync and witnesses, and leaves nothing for a sweep or a restore to find. On `etcd` the preflight's own write does that job.
  `TestASwapWhoseBeginNeverCommitsCeasesToStopTheLog` and `TestASwapThatNeverBeginsCeasesToStopTheLogWhateverItsSequencerAndProtocol`, in `test/sim`, show it. The first attempt at each node can still stop the log once.
