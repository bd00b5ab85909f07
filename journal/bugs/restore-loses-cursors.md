# A restore takes cursors back to the backup or loses them, and a trim can then pass a reader

A1.17, a loss. **Fixed.**

- **How it showed.** By reading. After `log confirm`, nothing held the log for a reader, or for a database's snapshots, whose cursor was newer than the backup. A policy set just before the loss could go too.
- **Cause.** The cursors were only in the store and its backups.
- **Fix.** The manifests have the cursors, and the rebuild stores them before the chain. A cursor that is new, goes back or is deleted, and a policy, are answered once two manifests have them. A move forwards is not waited for, since losing it only keeps more.
  Beyond 32,768 cursors in a cluster, a manifest has each log's four slowest. Trimming still waits for `log confirm`. A retirement that was under way is still forgotten, which loses no data.
- **Tests.** `TestARestoreKeepsTheCursorsAndThePolicyThatWereAcknowledged`, in `test/sim`. The simulator's readers used to give up their cursors at a restore, and now rely on them across it.
- **Attack.** After a move back that could not be recorded, a move forwards was acknowledged while the manifests had the cursor further on. It now waits too: `TestACursorIsNotAcknowledgedBelowWhereTheManifestsHaveIt`.
  That fix missed a move forwards at another node, whose manifest alone had the move back: `TestACursorIsNotAcknowledgedOnOneManifest`.
- **Cost.** Those calls wait for two nodes' fsyncs, and fail with `UNKNOWN` while two cannot save. So does the first move forwards at each node after one of them, or after a trim. Manifests are larger, and have three more optional fields for each log.
