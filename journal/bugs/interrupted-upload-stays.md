# An interrupted snapshot stays in the bucket

Found later, a leak. **Fixed.**

- **How it showed.** A replica got SIGTERM while it uploaded a snapshot in parts. The parts, 29 MB on SeaweedFS, outlived every later snapshot.
- **Cause.** The abort was made with the context that had just been cancelled, so it was never sent. Only directories were swept after a crash.
- **Fix.** The abort has a context of its own. Before each snapshot its writer also aborts the uploads of snapshots that have been idle for an hour, by the server's clock. See [object stores](../object-stores.md).
- **Tests.** `TestACancelledUploadLeavesNoParts` and `TestASweepRemovesOnlyIdleUploadsWithItsPrefix` in `blob`, and `TestAWriterSweepsOnlySnapshotsAndGoesOnIfItMayNot` in `replica`.
- **Cost.** Each snapshot takes one more listing, for which the replicas need a permission. Without it they warn and go on.
