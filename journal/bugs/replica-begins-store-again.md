# Replicas write snapshots beneath a bare mount point, and trim behind them

Found by a model testing the copies, a loss. **Fixed.**

- **How it showed.** The snapshots' volume was unmounted before the log had ever been trimmed. A replica restarted, or had not listed the store since it was empty. It began the store again, and all the replicas wrote there and trimmed. With the volume back, no snapshot reached the trim point.
- **Cause.** [The guard](store-makes-its-root-again.md) knew only what its own process had seen.
- **Fix.** A replica does not begin its store again if its cursor, its log or its state on disk tells of a snapshot. That holds even if it does not trim, since a policy may. Each replica also marks a new store as it starts.
- **Attack.** Replicas that first started before the mount marked the mount point as their store. They wrote no snapshot on the volume until they restarted, and a later unmount went unnoticed.
  Now a directory has a file `reached-POSITION`, which each snapshot's writer moves on first. A replica writes nothing where that is behind the last snapshot in the log. Until the first snapshot, it follows a new mount on the store's path.
  An ID for the store would not do: an operator who copies the mount point's files to the volume leaves it in both.
- **Attack.** A replica that had started from the newest snapshot expected no mark, so it now also remembers the one that it saw. And `mv DIR/* VOLUME` left `.unfinished`, which no longer stands for a mark.
- **Tests.** All of `replica/volume_test.go`, and `TestADatabaseTakesSnapshotsOnAVolumeThatIsMountedAfterItsFirstStart`, in `test/e2e`.
- **Cost.** Replicas that are moved to an empty directory, under the same cursor, serve but write no snapshot until you run the command that they log. So it is with an older copy of the directory, unless the cluster has been restored too.
  The store is wherever the first snapshot goes. If a volume is mounted over that, copy the files to it.
