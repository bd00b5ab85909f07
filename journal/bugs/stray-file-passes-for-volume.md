# A segment is archived beneath a mount point that is not quite empty

Found by a model testing the copies, a loss. **Fixed.**

- **How it showed.** The bare mount point had a file `NOT_MOUNTED`, or a backup's new folder. Or a log was first archived, to a folder of its own there. The only copy went beneath the mount point, and could not be read once the volume was back.
- **Cause.** [The guard](store-makes-its-root-again.md) took any entry for a sign of the volume, and judged each directory alone.
- **Fix.** A directory in use must have its folder `.unfinished`, or an object that the process has seen. A node begins no archive within what is left of the path of one that is away.
- **Tests.** `TestAStrayFileDoesNotMakeABareMountPointPassForItsVolume`, in `blob`, and `TestNoArchiveIsBegunBesideOneWhoseVolumeIsAway`, in `test/e2e`.
- **Cost.** A new archive beside one that is lost for good waits for the `mkdir` too.
