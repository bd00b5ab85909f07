# A restore with one machine missing

**Question.** The metadata store is lost together with one machine. Must a log give up its last entries?
**Answer.** No. A committed successor is on two machines, so one cannot hide it. The last segment is left open, and an ordinary seal ends it.
**Status.** Current.
**Commits.** `190eabf` has the rule, and `c483245` the bug that was found on the way.

## The problem

[The rebuild](rebuild.md) wanted every node to answer. With the store and one node of five lost under load, and all three replicas intact, 20 of 20 restores needed `accept-loss`, and 7 gave
up acknowledged entries. The simulator did not object, because it let the restore say what was lost. A planted bug that forgot the last segment's commit points failed none of 541 seeds. It now fails seeds 1, 2, 4 and 5.

## Making the argument true

| It assumes that | It was false because | Now |
|---|---|---|
| A later segment has a majority of two or more | A log could be swapped to one replica | That swap is refused. A log can still be made with one, as on a one-node cluster, and [announces each segment](bugs/repeated-restores-wait.md) |
| Both machines are known | A node could take a copy before any other had written its name down | Its record says that it is joining until a majority of the admitted nodes have saved their notes |
| The other machine shows its copy | Its disk may be an older copy that only the missing one could refute | Each remaining disk must be vouched for, by the group or by its witnesses. `node vouch` ends the wait |
| The other machine still has its file | Its `segments` may have been put back alone, beside a record that is vouched for | [It counts as a missing machine](#copies-that-have-vanished) |
| A wiped disk counts as the missing machine | Its notes called it whole again while only a successor named its old disk | Successors count |
| Some node remembers a deletion | One note was enough while all had to answer | A deletion needs two |

## Who ends the last segment

The first design let the rebuild end it at the highest tail found, as it does when all have answered. That fails on paper. The missing machine may hold a begin that never committed, which ends the
segment lower. The rebuild shows the higher end to readers, and its fill records that as a commit point. If the store is lost again before the next begin commits, and the machine is back,
the old begin wins and those entries were ghosts. Separate fields for what is shown and what is final would not have helped, because of the fill.

So the rebuild decides no end. It leaves the segment open with its original placement, which is what `restore --store-lost` already did, and the handover's own rules apply: nothing beyond the commit point is shown until a begin has committed.
The price is that the rule covers only a segment that a seal can end, and only a log that is held for no other reason.

The hidden begin could still win a second restore, since of two successors with one number the later attempt counts, and the rebuild cannot know its attempt. Attempts therefore go on in a new *epoch*, which all the
remaining nodes note first. The wall clock would have needed no round, but no promise rests on a clock. `TestABeginThatAMissingMachineHidDoesNotWinTheNextRestore` fails without the epoch.

Nodes are started in turn, so every restore passes through a moment with one missing. Going on at once would orphan the last node's repaired copies, so the rebuild waits 5 s after the latest answer.

## Trying to refute it

2,500 seeds that lost the store twice each, with one machine left off on purpose in many, found no wrong answer. One seed narrowed the promise. A restore that had heard from everyone copied the last segment to other nodes, and
was lost before its first handover. The next restore missed one machine, and could not leave that segment to a seal, since its copies were no longer those of its description. A restore now [copies it back](bugs/repeated-restores-wait.md).

A second reader then refuted it once, on paper first. Two handovers each leave a begin on one machine, and the second ends the segment one entry later than the first. A restore without the first machine shows that entry.
If the store is lost again before any manifest is saved or the begin is copied, a restore without the second machine sees only the first begin, and dropped the entry. The guard against this looked for a rival begin, and so missed one that was itself hidden.
`TestASecondRestoreWithoutAnotherMachineTakesBackNoEntry` failed so. A restore now puts such a begin on a majority before it shows its boundary, and manifests say which restore an epoch belongs to.
The seeds cannot find it, since they never lose the store again within milliseconds.

## Copies that have vanished

The rule was refuted once more, by reading. The witnesses vouch for a node's record, and [the record for its files](older-parts.md), but an inventory listed only the files. Of three nodes, n2 is down, and a new segment on
the others acknowledges an entry. Then n1's `segments` is put back, and the store is lost with n3. Unless a manifest had been saved since, the log went on from the segment before, and lost the entry without a word.

An inventory now lists each copy that the record names and the disk lacks as damaged, and a node with any such copy counts as a missing machine. That took two more changes:

- A node forgets the extents of copies that are in no open segment. During a restore that included the vanished copy, within 5 s, since no chain had it. Nothing is now forgotten while a restore holds any log.
- A copy that was deleted just before a power cut looked as if it had vanished, so [a deletion saves the record first](older-parts.md#deletions).

I first also had a node save its manifest before it forgot an extent. That is not needed: a chain ends a segment only once the next one's begin is on a majority, so the latest segment always has its extents.
A copy whose first write is too recent for the record can still vanish unnoticed. That is the guarantees' disk that loses its last moments.

The scenarios are in `test/sim/restore_vanished_test.go`, and each of the three changes has a planted bug that they catch. The seeds had put back parts only while the store was alive. They now also
keep one of three machines down for some seconds, remove another's recorded copies as the store is lost, and hold back the third. With vanished copies left out of the inventory again, 14 of 400 seeds
with `-restores 1` reached that, and 2 failed. Without the machine that is down, 41 of 600 had reached it and none showed the loss.

## What is given up in the other cases

The rebuild records, with the open segment or a missing stretch, each range of batches that it found and cannot show. `accept-loss` writes their entries to a file on its node before it changes the chain, whichever endpoint the request came through.
We first had the command read on beyond the commit point until a read failed. With a silent member that took three timeouts, and the simulator's operator never got an answer. It also missed
a segment whose commit point lay below the trim point, since no chain names that one.

The simulator now reads the disks that are present and sound, and works out two things for each segment: how far a commit point or a successor's begin proves it, and how far it is intact.
The log must keep the first, and the file must have the rest.

## Found on the way

A new node began a round while it was alone in the restored store. By the time it had listed the archives, another node had stored a chain, so it took its empty list of the old cluster for a
complete one, and a log that nobody had found yet was said not to exist (seed 922569, with `-restores 1`). Such a round now starts again.

A sequencer that was cut off had rolled its segment, and an operator gave that handover up. When the node came back, its repair stored a revision of the segment that it had seen sealed. In the store that segment was
open, with the same edition, and no node could read the log's chain again. An old scenario test reached this only because joining now takes a few milliseconds longer. A revision now skips such a segment, and no change is sent to the store unless it applies.
