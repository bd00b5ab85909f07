# Restoring the metadata without giving a position twice

- **Question.** Where does a log go on after its metadata has been restored from an old backup?
- **Answer.** Beyond any position that it can have given out.
- **Status.** It stands, and [rebuilding](rebuild.md) has since made the backup unnecessary.
- **Commits.** The page is of `f12dbea`.

A backup names a log's open segment. After it, that segment may have been sealed and others opened. Sealing it again would
continue the log at positions that were acknowledged, and might show ghosts that the real seal had left out.

## Options

- **Rebuild the chain from the replicas.** Batches carry their segment's ID and positions, but not their log. Replicas could
  keep the chain's record, yet the newest segment may be on the machines that are gone, or in the etcd loglet, and nobody could
  prove that it is not. Not built at first: [it has been since](rebuild.md), and the halt is now only for a tail that cannot be decided.
- **Halt the log until its loss is accepted.** Chosen. The backup holds a committed mark of each open segment. The restored
  segment is never sealed: `log accept-loss` ends it at that mark at most, and the log goes on at least 10^12 further.
  What was appended after the backup is lost, even if its copies are intact.

A fixed jump is not enough. One backup restored twice would jump to the same place, so each directory remembers the furthest jump
that it has seen, and tells a restored log as it joins. An old backup adds ten million positions for each second of its age.

## A lost majority

There the halt would be a waste: with no store, no chain can change. A tail check that succeeds proves that the open segment has
no successor, so `backup --store-lost` saves a running node's mirror and notes which logs pass one. Those are restored as they
were, and their writers carry on. The operator has to give their word that the store did not come back in between.
A log whose sequencer went with the majority is halted at the highest mark that any running node knows. If every node has
restarted, no mark is known, and the whole open segment is given up. The backup then comes from the last member's disk, which
may lack the latest changes: a test that killed it just after a log was made found no log there. Raft does not sync its commit index
by itself, which would explain it.

## Offline, on every node

A restore gives the cluster a new identity, and is run on each stopped node. Nodes that missed it, and the old store if it
returns, cannot speak to the new cluster. It reuses the first start, and no running mirror ever has to go backwards.

## Rare cases

[The manual](../docs/restore.md) leaves these out, since only the data of older releases meets them, or nobody need act on them.

- A log that 0.1.0 restored with two competing handovers, and that has not resumed since, does not resume by itself even if every node answers.
- A restore drops the part of a trim that a cursor still holds back, if that trim is from before cluster version 3.
- A backup by 0.2.0 does not say how late it is, and nor does one made with `--store-lost`. So the disks' cursors and policies count, even if the disks are older.
- With one machine absent, a log resumes five seconds after all the others have listed their copies. A log that has resumed is not rebuilt again, so the copies on a machine that comes later are made again.
- A missing copy counts as damage to its machine, even if the machine deleted it and could not record that.
- Without `--id`, the initial members join only the cluster that they found together. With an operator's own etcd, once one node has joined the others wait until a node with its old disk answers them.
- `take-archives` shows an owner as `unknown` if the archive lacks that record. It also takes an archive that a log no longer uses, if that answers and the restore knows of it.
- Once the upgrade is confirmed, `accept-loss` is refused if a missing machine answers through the metadata store within three seconds.
- A node keeps a copy that repair replaced while it was away, and cannot retire, until that segment can be read elsewhere. Repair uses such a copy if it must, and an accepted loss sets it aside too.
