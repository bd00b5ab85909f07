# Rebuilding the chains from the segments

- **Question.** How can the logs go on after the metadata store is lost, with an old backup or with none, without losing an entry or showing a ghost?
- **Answer.** Each segment describes itself, each node keeps notes of what no segment shows, and a log goes on only when everything that could hold a later segment has answered.
- **Status.** It stands, but a restore now goes on with [one machine missing](one-missing-machine.md).
- **Commits.** `559b41f`, `81b5043`, `21f8dad` and `74a9c78`.

## The problem

[The first restore](restore.md) trusted the backup's chains. It gave up all that followed the backup, and also all that had moved since: with an archive policy or a
migration, 0 of 100 entries from *before* the backup could be read, although every byte was intact. Copies have random names, which only the store knew.

## Where the description goes

A batch of its own at offset 0 was tried first. A disk writes whatever has arrived as one group, so the checkpoint then waited for a second fsync, in every handover.
The test in which trimming frees full disks failed too, because opening a segment now took two writes. So the description is a field of the first batch, whatever that batch is.

Only stripe 0 of a striped segment has that batch. The other files are known by the segment's ID in each batch, and their stripe by comparing two batches' offsets in the
file with their offsets in the segment. A header for each file was the alternative. It would have changed the disk's format, and done nothing for `etcd` or the archive.

A description links to the last predecessor that is not empty, since an empty segment is deleted at once.

## What no segment can say

Descriptions alone left four questions open, and each wrong answer loses data or gives a position twice.

| Question | Answer, in each node's notes, which are now called its recovery manifest, in `manifest.json` |
|---|---|
| Who else might have a later segment? | The nodes, and whether this disk still has all that was placed on it |
| Were the oldest segments trimmed, or are they lost? | The trim point. A node saves its notes before it deletes a copy, and has the others save theirs if the copy is on no node |
| Where is the archive, if the move was asked for after the last segment opened? | The archives that each log uses |
| Was the log deleted? | Deletions, which the nodes note before the store's compare-and-swap |

Without the last of these every log "may have been deleted", and each would need a confirmation. The notes also have each log's last commit point, at most 10 s old.
A log whose copies end below it is held, which catches an `etcd` cluster that comes back empty. The notes replace the directory's record of the furthest gap.

The notes had the cursors too at first. A log can have 131,072 of those, so a restore pauses all trimming until `log confirm` instead.

## Who must answer

A committed batch is on a majority, so with three replicas one silent node could be tolerated. But the log may have been swapped to one replica, on that very node, and
no other disk would say so. Announcing that swap in the segment before would close the hole, at the price of another step in the handover. So the first
rule was every node, and a log with a silent node gave up what lay beyond its last recorded commit point. [That swap is now refused](one-missing-machine.md), and one machine may be missing. `backup --store-lost` avoids even that.

When all have answered, the last segment ends where its bytes stop. The lost chain may have ended it lower, but a successor that left no description had acknowledged nothing.
An ordinary seal cannot find that end: the segment may have moved, and a seal takes the first majority's word, which may come from copies that a rebuild has only just named.
So the rebuild takes the highest tail in the inventories, and copies it to a majority itself.

## Once, or in rounds

Rebuilding once, before the store opens, needs no change to the mirrors. But every log then waits for the slowest node, and a node that comes after the operator has stopped
waiting needs a second restore. So it runs in rounds, and each round's chain is evidence for the next. A backup is just the first such chain.

A chain of thousands of segments does not fit one transaction. Writing it as a series of shorter valid chains would have shown readers a log that shrinks. Its segments go
under a new prefix instead, which mirrors keep aside until the head that names the prefix arrives.

## What the simulator found

A fifth of the seeds lose the store once or twice under load, with the nemesis still at work and up to all of the nodes late. These were mistakes of the first version:

- A segment whose successor was on a silent node ended at its commit point, and a later round took that end for exact. If the missing stretch had no entries, nothing corrected it.
- A reader kept its place while such a segment grew, and would have skipped entries.
- A name that no answering node knew got `NO_SUCH_LOG`, although a silent node had the log. It is now refused until every node has answered or is retiring.
- A node that had heard from fewer than another never stored its chain, even if it had heard from someone new. That one stayed "unanswered", and the loss could not be accepted.
- A loss that was accepted below the trim point could never be handed over. That one was older than the rebuild.
- A copy on a disk that failed during the inventory lost its place to an empty one, which left committed batches on one copy. It took 500 seeds that all had a restore.

Eleven bugs are planted in the rebuild. The first 150 seeds caught seven. The other four need a rare order of events, such as a restore just after a trim, and each has a scenario.

## After the prepared successor

A begin on one replica looks like any other description, but its successor may have been dropped, and the segment before it ended lower. A held log then showed a batch that had never committed.
The auditor did not object, because it believed every begin that had been sent. Now a log whose tail is undecided believes a begin only if a commit point, a node's notes or a chain vouches for it,
and otherwise ends at the previous segment's commit point. Counting copies would not do: a sealer that then loses the compare-and-swap may have copied the begin to a majority.

In return a boundary that a chain has shown can no longer move, since the begin is on a majority by then. No seed of 3,500 moved one, so the history checker now forbids it.
The simulator used to drop three promises after an accepted loss. It now reads back all that lies below the loss, and excuses only the entries from there on.

`-restores 1` makes every seed lose the store. That and the ordinary seeds found six more mistakes:

- `log accept-loss` passed over a lost segment that had no entries, and the next sequencer waited for its checkpoint for ever. The simulator saw it only once its operator did as the command does.
- A segment was lost. An archive's scrub timed out under one round's placement and recorded that under the next round's, which condemned the nodes' copies. The last round condemned the archive's. Each round now makes new editions.
- While a restore held an older log of some name, or changed its mind between two, a writer of the newer one was told that its log had been deleted.
- A log stayed held for "a damaged copy". The first guess was the successors' empty files. They were trimmed copies, whose sidecars had outlived them in a power cut, so a deletion now syncs the directory between the two.
- A round that could not see a segment's description took an earlier round's commit point for the exact end of the segment before it.
- Nodes that had not yet joined the restored store were chosen as witnesses, with no disk. The others could never finish the next change of witnesses, and restarted.

## Left out

Once a loss is accepted, the log is not rebuilt again. A node that returns then with missing history needs another restore. Copies of segments that no description names
are never deleted.
