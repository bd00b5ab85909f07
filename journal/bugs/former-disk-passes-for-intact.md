# A disk that had been replaced is put back, and a restore takes it for intact

Found by a model tracing a seed, a loss. **Partly fixed.**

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
- **What is left.** A second model forced three cases on five nodes, and each loses the last segment, although [the guarantees](../../docs/guarantees.md#restores) say that the log waits.
  Each needs the store lost, a former disk put back, another node absent, and a last segment that no answering disk names. `TestARestoreDoesNotTakeAFormerDiskForIntactWhenManifestsLag` is marked.
  - No answering node has saved its manifest in the later disk's life. That disk does not wait for this before it takes copies, as a new node does.
  - Just one answering node has not, and the others have recorded no later segment than the former disk has. The one that lags seconds the former disk, since nothing says which disk came first.
  - The former disk has rejoined, and the store is lost before that disk has saved a manifest.

  By reading, there is a fourth. A node's word is dropped if it missed a restore in which the former disk served, even if it joined after a later restore.
- **A fix that was tried.** The store counted each node's changes of disk, the manifests recorded that count, and a new disk took no copies until a majority had recorded it.
  That closed the three cases, and passed the simulator's restore scenarios and 500 seeds with restores. It was left out, since it changes how every emptied node rejoins, and had run neither on real processes nor beside 0.2.1.
- **An unfinished fix.** Count each node's changes of disk in the store and the manifests, take a disk for replaced if any manifest has a higher count from the same store, and let a new disk take no copies until a majority has recorded it.
  A trial closed the second and third cases, refused the first one's swap, and passed the restore scenarios and 500 seeds with restores. It changes how every emptied node rejoins, 0.2.1 would drop its field, and the other tests had not run.
- **What held.** In the simulator, on three to five nodes, the rule cost nothing after disks were replaced long ago, with a backup from before that, or in a second restore.
  With a node down during the replacement it cost nothing either, but for the case under "Cost". That was reached on four nodes, with two disks replaced and one node absent.
- **The auditor.** To pass this seed it now pardons idle counts, as a moved directory does. That made it miss a planted bug, in which a run never ceases to be idle. So the simulator also checks that no idle count follows a write.
