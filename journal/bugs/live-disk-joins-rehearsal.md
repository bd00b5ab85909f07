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
  So every restored disk that comes after a log has resumed had to wait for `node admit`, with or without TLS. An admission from before that node's start does not count, since a rehearsal that follows the runbook admits every name.
- **Its cost.** One more command for a machine that is over five seconds late for a real restore. The cluster serves meanwhile, and `status` and the node's log name the command.
- **Attack.** A model testing the fix saw `status` advise `node admit` for a retired node, which it no longer does. Noting the admission before the store is asked was tried and undone: a refused command then admitted the disk.
- **Third fix.** A live disk was not asked if the rehearsal had resumed no log, as when it lacked two machines. Now every disk is asked but those with which the operator began the restore:
  the ones that were restored before its founding, and started at most five seconds after. With an own etcd only the start counts, since a loop that restored and started each node in turn was asked needlessly. Each node measures only ages, so their clocks need not agree. A node that has restarted since the founding no longer knows its age, and the disk is asked unless a founder does.
- **Its cost.** Without TLS or with an own etcd, an operator who starts the nodes slowly needs one `node admit`. The documented procedure has that step for the nodes that are no initial members. With an own etcd it must name all but the first.
- **What no question can help.** An operator restores three copies and one live disk, and starts all four together. Every byte and message is as in a real restore of four disks, and that disk could as well be an initial member.
  To ask there too would add a step to every restore, and a rehearsal's operator would take it as well.
- **Why those fixes fell short.** A review by a model found that all three guessed at membership: from a file's age, from a window of five seconds, and from an admission that named a node and no restore.
  The guess also failed the other way. With an own etcd, a node that had not been restored joined, waited for the store to be filled, and then gave that wait as the restore's age. The restored nodes took themselves for late, and `TestANodeThatWasNotRestoredWaitsUntilAnOwnEtcdHasBeenFilled` failed by chance.
- **Fourth fix.** The operator supplies the missing fact. `metadata restore-id` draws an ID, `metadata restore --id` keeps it in each directory, and [a directory joins only the restore that has its ID](../../node/restoreid.go).
  The ID is appended to the backup's digest, which the founders and an own etcd already compared, so no stored format changes. The ages, both windows and the admission of late disks are deleted.
  The comparison of counts stays, since it rests on evidence, and still refuses an older copy or a live disk that was given a rehearsal's ID by mistake. So does `node admit` with TLS, which is about [retired keys](retired-key.md).
- **Without an ID** two kinds of directory still have proof. A founder's ticket is drawn by its `metadata restore`, so a cluster that holds the ticket was founded with that very directory, from its own list of initial members. An empty directory has nothing to lose.
  Any other is refused, by the command itself where that can tell. A restore that began without an ID goes by its history's, so a late disk can be given that, and the cluster need not stop.
- **Rejected, by reasoning.**
  - To derive the ID from the backup, or from the old cluster. A rehearsal has the same of both.
  - To let no ID mean "the real restore", and have only rehearsals name one. Every script would have kept working, and a rehearsal that follows the older guide would have taken live disks.
  - To let the operator choose any word. A word gets written into the runbook's script, and the rehearsal then shares it. For the same reason a directory refuses the ID of the restore that it has joined.
  - To make the ID the new history's. A repeated attempt could then make two histories with one ID.
- **Its cost.** One more command and one more flag, and a script for a cluster with more nodes than initial members, or with an own etcd, must add them. In return no restore depends on how fast the operator starts the nodes.
- **Tests.** `late_disk_test.go`, in `test/e2e`, and `node/restoreid_test.go`. `TestALiveDiskThatStartsWithARehearsalStaysOut` is the case that no question could help.
