# A restored live disk joins a rehearsal that was started again

Found by a tester, a loss. **Partly fixed.**

- **How it showed.** Four of a rehearsal's five machines were started as they were, beside one live disk that had been restored. The disk joined them, and made two of their disks pass for older copies.
  From then on it was of the rehearsal's history. A restore with `--from` the live history refused it, and told the operator to move it away.
- **Cause.** Such a disk looks like one that is late for a real restore. The only check was whether the others' store was up.
- **Fix.** Before a restored disk joins a cluster whose logs have gone on, it compares its counts with each node's. If either side has heard more of the other than that holds, the node exits and leaves its directory as it is.
- **Rejected.** To compare before the logs have gone on too. A current disk must be able to refute older ones then, or those would go on without it.
- **Cost.** An older copy of a disk that is late for a real restore no longer joins by itself. The operator starts that node on an empty directory.
- **Still open.** A disk whose counts show nothing does join: the rehearsal had no copy of it, and it has heard nothing since from the originals of the disks that answer. It has the same bytes as a late disk, and [keeps what only it may hold](late-disk-deletes-only-copy.md).
  No node can tell these two runs apart. In one, five nodes stop, four are restored for real, and the fifth follows a minute later. In the other, the four are copies, which the operator means as a rehearsal.
  Only a question about every late disk would, and that was [rejected](late-disk-deletes-only-copy.md), not tried. The marked test is `TestTheRealRestoreTakesALiveDiskThatHasMetARehearsal`.
- **Tests.** `TestARestoredDiskDoesNotJoinARehearsalThatIsRunning` and `TestARestoredDiskDoesNotJoinARehearsalOnAnOwnEtcd`, in `test/e2e`.
