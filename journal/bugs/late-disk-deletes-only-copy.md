# A live disk that joins a rehearsal deletes the only copy of some entries

Found in a review, a loss. **Fixed.**

- **How it showed.** A rehearsal did without one machine, and trimmed or deleted a log whose only replica was there. That machine's live disk was restored, joined the rehearsal, and deleted its copy.
- **Cause.** If [its counts show no difference](live-disk-joins-rehearsal.md), such a disk is just like one that is late for the real restore. It then deletes whatever the cluster has condemned.
- **Fix.** A restored cluster that trims or deletes a segment first checks whether most of its replicas are on nodes that have not started since the restore. If so, its copies are [set aside](../given-up.md).
- **Later.** A disk now [joins only the restore whose ID it was given](live-disk-joins-rehearsal.md), so this matters only after a mistaken ID.
- **Cost.** After a real restore, such copies stay until `given-up purge`.
- **Tests.** `TestALateDiskKeepsTheOnlyCopyOfWhatWasRemovedWithoutIt`, in `test/sim`.
