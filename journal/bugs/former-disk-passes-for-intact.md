# A disk that had been replaced is put back, and a restore takes it for intact

Found by a model tracing a seed, a loss. **Fixed.** That holds from cluster version 5 on.

- **How it showed.** In seed 60000001127 a node came to a restore with a disk that it had given up two disks earlier, and the restore counted no machine as missing.
  Nothing was lost there, but a scenario then lost an acknowledged entry. The last segment had batches only on that node's later disk and on an absent node.
  The restore asked for `node vouch` on the three intact nodes alone, and then went on from the segment before.
- **Cause.** Each disk counts under an identity of its own, so no count refutes a disk that was taken out while its node was down. Its manifest still says that it lacks no copy.
  The other manifests named each node's disk only with [an operator's own etcd](emptied-nodes-pass-for-intact.md).
- **Fix.** Manifests now name each node's disk with any store, and a disk that another node knows to have been replaced counts as missing.
  That alone failed if the former disk rejoined before the store was lost, since the others then recorded it. So each run also holds its manifest's claim against the chains once, and withdraws it if they count on another disk.
- **A bug of the fix.** In story 18 of `test/restores`, a disk from before the last restore made two intact nodes count as lost. The word of a node no longer counts against a disk that has served in a restore which that node missed.
- **Test.** `TestARestoreDoesNotTakeAFormerDiskForTheOneThatReplacedIt`, in `test/sim`, has a case for each half. `TestARestoreCountsADiskThatHadBeenReplacedAsLost` is in `test/e2e`.
- **Cost.** A node whose disk was replaced while another node of the restore was down counts as missing, if no third node that has kept its disk takes part.
- **What that left.** A second model forced three cases on five nodes, and each lost the last segment.
  Each needs the store lost, a former disk put back, another node absent, and a last segment that no answering disk names.
  - No answering node has saved its manifest in the later disk's life. That disk did not wait for this before it took copies, as a new node does.
  - Just one answering node has not, and the others have recorded no later segment than the former disk has. The one that lags seconded the former disk, since nothing said which disk came first.
  - The former disk has rejoined, and the store is lost before that disk has saved a manifest.

  Reading found a fourth. A node's word was dropped if it had missed a restore in which the former disk served, even if it joined after a later restore.
- **The second fix.** The store counts each node's changes of disk, and the manifests record that count and the store that made it. A disk is replaced if any manifest has a higher count than its own, or any count from a store that it never saw.
  A node that changes its disk joins again: it takes no copies until a majority has recorded the count, so some node of the restore has it. For the fourth case, a manifest names the ancestors of its store.
  0.2.1 would drop the count when it rewrote a node's record, so counting begins with cluster version 5.
  A fifth case survived that: the later disk joined a restored store as the node's first there, so nothing was counted or recorded. So the manifests keep a count and a disk for each store, from the moment that a log may go on in it.
  To record them from the restore's start would have made two nodes that were first tried with blank disks count as lost for good.
  The tests are `TestARestoreDoesNotTakeADiskForIntactThatWasReplacedInAnEarlierRestore`, `TestARestoreDoesNotTakeAFormerDiskForIntactWhenManifestsLag`, `TestALaterDiskTakesNoCopiesUntilAMajorityHasRecordedIt` and `TestAWordFromALaterStoreCountsAgainstAFormerDisk`.
- **What a third model found.** A new disk answers its peers before it has written to the store, so nothing marked it as joining. With that write held up it took a segment, and a restore with the former disk lost it. Placement and repair now compare the reported disk with the recorded one.
  On three nodes, a disk from before a restore needed only one other node's record, even after another disk had served. And an emptied node among five was never admitted beside two dead ones. A node that changes disks now needs a majority of the others, or half of them if the rest are down, and two at the least.
  The tests are `TestALaterDiskTakesNoCopiesUntilTheStoreKnowsOfIt`, `TestADiskThatReturnsToARestoredStoreIsRecordedByBothOtherNodes` and `TestAnEmptiedNodeTakesCopiesBesideTwoDeadOnes`.
- **What held.** In the simulator, on three to five nodes, the rule cost nothing after disks were replaced long ago, with a backup from before that, or in a second restore.
  With a node down during the replacement it cost nothing either, but for the case under "Cost". That was reached on four nodes, with two disks replaced and one node absent.
- **The auditor.** To pass this seed it now pardons idle counts, as a moved directory does. That made it miss a planted bug, in which a run never ceases to be idle. So the simulator also checks that no idle count follows a write.
