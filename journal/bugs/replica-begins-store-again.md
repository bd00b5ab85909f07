# Replicas write snapshots beneath a bare mount point, and trim behind them

Found by a model testing the copies, a loss. **Partly fixed.**

- **How it showed.** The snapshots' volume was unmounted before the log had ever been trimmed. A replica restarted, or had not listed the store since it was empty. It began the store again, and all the replicas wrote there and trimmed. With the volume back, no snapshot reached the trim point.
- **Cause.** [The guard](store-makes-its-root-again.md) knew only what its own process had seen.
- **Fix.** A replica does not begin its store again if its cursor or its log tells of a snapshot. That holds even if it does not trim, since a policy may. Each replica also marks a new store as it starts.
- **Test.** `TestNoSnapshotIsWrittenBeneathABareMountPoint`, in `replica`.
- **Cost.** Replicas that are moved to an empty directory, under the same cursor, serve but write no snapshot until `mkdir -p DIR/.unfinished`. They log that.
- **What is left.** A new database whose replicas start before the mount marks the bare mount point as its store. They write no snapshot on the volume until they restart, which is new, and a later unmount goes unnoticed.
  `TestAFirstStartBeforeTheMountDoesNotMakeTheMountPointAStore` is marked. No fix has been tried: the marker could carry the store's ID.
