# A directory whose volume is away is begun again beneath the mount point

Found by a model reviewing the code, after [the same fault in backups](backup-outlives-its-volume.md), leading to a loss. **Fixed.**

- **How it showed.** A test moved an archive's directory away, as when the file server that all nodes use loses its mount. The next segment was archived into a new directory of that name, where the returning volume would hide it. A replica's snapshots took the same path.
- **Cause.** Every `Put` made whatever folders were missing. The nodes' probe proves only that they all see the same directory.
- **Fix.** Once a process has seen an object in a directory, its `Put` fails while that directory is missing or [bare](stray-file-passes-for-volume.md). The error says to mount the volume, or to make the folder `.unfinished` if the volume is lost.
  A node that has just started treats a directory in the same way if any log has a segment there. So does [a replica](replica-begins-store-again.md), if its cursor or its log tells of a snapshot.
- **Tests.** `TestADirectoryThatWasInUseIsNotBegunAgainUnasked`, in `blob`, `TestAReplicaThatStartsOnABareMountPointWritesNoSnapshotThere`, in `replica`, and `TestNoSegmentIsArchivedWhileTheArchivesVolumeIsAway`, in `test/e2e`.
- **Cost.** A directory that is really lost is refilled only after that `mkdir`. So a mirror repairs lost objects by itself, but not a lost directory.
  No node can tell a directory that was deleted on a file server from one whose volume that server has unmounted. A refill is unsafe in the second case: the hidden copy would pass for the archive, and a log that then dropped its mirror would have no other.
