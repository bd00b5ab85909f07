# A restored live disk joins a rehearsal that was started again

Found by a tester, a loss. **Partly fixed.**

- **How it showed.** Four of a rehearsal's five machines were started as they were, beside one live disk that had been restored. The disk joined them, and made two of their disks pass for older copies.
  From then on it was of the rehearsal's history. A restore with `--from` the live history refused it, and told the operator to move it away.
- **Cause.** Such a disk looks like one that is late for a real restore. The only check was whether the others' store was up.
- **Fix.** Before a restored disk joins a cluster whose logs have gone on, it compares its counts with each node's. If either side has heard more of the other than that holds, the node exits and leaves its directory as it is.
- **Rejected.** To compare before the logs have gone on too. A current disk must be able to refute older ones then, or those would go on without it.
- **Cost.** An older copy of a disk that is late for a real restore no longer joins by itself. The operator starts that node on an empty directory.
- **Second fix.** A disk whose counts showed nothing still joined: the rehearsal had no copy of it, and the live cluster had not run since.
  No node can tell these two runs apart. In one, five nodes stop, four are restored for real, and the fifth follows a minute later. In the other, the four are copies, which the operator means as a rehearsal.
  So every restored disk that comes after a log has resumed [waits for `node admit`](../../node/late.go), with or without TLS. An admission from before that node's start does not count, since a rehearsal that follows the runbook admits every name.
- **Its cost.** One more command for a machine that is over five seconds late for a real restore. The cluster serves meanwhile, and `status` and the node's log name the command.
- **Attack.** A model testing the fix saw `status` advise `node admit` for a retired node, which it no longer does. Noting the admission before the store is asked was tried and undone: a refused command then admitted the disk.
- **Still open.** A live disk is not asked if the rehearsal has resumed no log, as when it lacks two machines. The rebuild then takes all that the disk holds, but the disk is the rehearsal's from then on.
  Every node but the initial members joins an ordinary restore in just that way. To ask about all of them would stop every such restore that has no TLS, and was not tried. The marked test is `TestTheRealRestoreTakesALiveDiskThatHasMetAWaitingRehearsal`.
- **Tests.** `late_disk_test.go`, in `test/e2e`.
