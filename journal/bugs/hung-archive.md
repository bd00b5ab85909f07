# A directory archive that hangs stops reads, the repair of other logs, and shutdown

STOR4, a hang. **Fixed.**

- **How it showed.** With a directory that hung as a hard NFS mount does, reads never turned to the mirror, no log was repaired, SIGTERM ended no node, and each abandoned read kept a thread.
- **Cause.** `blob.Directory` ignored its context.
- **Fix.** Each call runs in a goroutine, which its caller leaves behind when the context ends. A directory has at most 64 of those.
- **Tests.** `TestAReadTakesTheMirrorWhileTheArchiveHangs`, `TestANodeStopsThoughItsArchiveHangs`, `TestReadsOfAHungArchiveLeaveNoThreadsBehind` and `TestALostMachinesCopiesAreMadeAgainWhileAnArchiveHangs`, in `test/e2e`. They use named pipes, and no real NFS server.
- **Cost.** At most 64 calls at once in a directory, and one more copy of what `Get` streams.
