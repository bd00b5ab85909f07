# A live disk that joins a rehearsal deletes what it wrote last

Found in a review, a loss. **Fixed.**

- **How it showed.** A rehearsal ran on snapshots, and replaced its disks. A restored live disk then [passed for a late one](live-disk-joins-rehearsal.md). The live log had run on in the segment that the rehearsal had ended, and a trim deleted that copy.
- **Cause.** A late disk [kept its copies](late-ancestor-deletes-its-end.md) only after a `--from`, or if [most of a segment's replicas](late-disk-deletes-only-copy.md) were late.
- **Fix.** A disk that joins any restore after a log has gone on compares its copies with the chains. It lists those that may have a batch which no chain has, and each is set aside in place of being deleted.
- **Cost.** After a real restore too, a late machine keeps until `given-up purge` the copies that were trimmed without it, and one with a batch that was in flight when the old cluster stopped.
- **Test.** `TestALateDiskKeepsWhatItWroteAfterTheChosenHistoryBegan`, in `test/sim`.
