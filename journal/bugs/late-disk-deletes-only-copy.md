# A live disk that joins a rehearsal deletes the only copy of some entries

Found in a review, a loss. **Fixed.**

- **How it showed.** A rehearsal did without one machine, and trimmed or deleted a log whose only replica was there. That machine's live disk was restored, joined the rehearsal, and deleted its copy.
- **Cause.** If [its counts show no difference](live-disk-joins-rehearsal.md), such a disk is just like one that is late for the real restore. It then deletes whatever the cluster has condemned.
- **Fix.** A restored cluster that trims or deletes a segment first checks whether most of its replicas are on nodes that have not started since the restore. If so, its copies are [set aside](../given-up.md).
- **Rejected.** To ask about every late disk. The last machine of an ordinary restore is late if it starts five seconds after the others. With TLS, a node that is no initial member needs `node admit` anyway.
- **Cost.** After a real restore, such copies stay until `given-up purge`.
- **Limit.** The disk still joins, and is the rehearsal's from then on. The real restore refuses it, and does without that machine.
- **Tests.** `TestALateDiskKeepsTheOnlyCopyOfWhatWasRemovedWithoutIt`, in `test/sim`.
