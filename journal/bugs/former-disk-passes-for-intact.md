# A disk that had been replaced is put back, and a restore takes it for intact

Found by a model tracing a seed, a loss. **Fixed.**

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
- **What is left.** A node saves its manifest as soon as it hears of a new disk, but that disk does not wait for this before it takes copies, as a new node does.
  So a restore can still be misled if no other node that answers has saved its manifest in the whole life of the later disk.
  The same holds if the store is lost between the former disk's rejoining and its first manifest.
