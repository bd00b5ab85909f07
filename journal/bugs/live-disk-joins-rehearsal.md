# A restored live disk joins a rehearsal that was started again

Found by a tester, a loss. **Fixed.**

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
- **Third fix.** A live disk was not asked if the rehearsal had resumed no log, as when it lacked two machines. Now every disk is asked but those with which the operator began the restore:
  the ones that were restored before its founding, and started at most five seconds after. With an own etcd only the start counts, since a loop that restored and started each node in turn was asked needlessly. Each node measures only ages, so their clocks need not agree. A node that has restarted since the founding no longer knows its age, and the disk is asked unless a founder does.
- **Its cost.** Without TLS or with an own etcd, an operator who starts the nodes slowly needs one `node admit`. The documented procedure has that step for the nodes that are no initial members. With an own etcd it must name all but the first.
- **What no question can help.** An operator restores three copies and one live disk, and starts all four together. Every byte and message is as in a real restore of four disks, and that disk could as well be an initial member.
  To ask there too would add a step to every restore, and a rehearsal's operator would take it as well.
- **Tests.** `late_disk_test.go`, in `test/e2e`.
