# A restore names its parent

## The problem

Of 245 bug pages, 53 were about restores. Many had one cause. A rehearsal leaves the same disks, backups and archives as a real restore that some machines missed.
In one case the newer history must lose, and in the other it must win. The code told them apart by clocks and positions, and each rule that was added let a tester find another loss:
[a lost restore's machine](bugs/abandoned-restore-returns.md), [a rehearsal's witness](bugs/rehearsal-refutes-live-disks.md), [older disks](bugs/older-disks-drop-archive.md).
A cluster's ancestors were the union of all that its inputs named, so any two relatives could meet.

## The options

| Option | Result |
|---|---|
| The furthest history wins | Wrong after a rehearsal that accepted a loss, whose positions are trillions higher |
| Stop if a log was written a minute after the other history began | Misses every idle log. With its helpers it took 443 lines, last in `110b5a70` |
| Disks that refute each other are rivals | Misses a rehearsal's new machine, and a copy whose original never ran again |
| The newest history wins | Always wrong after a rehearsal, which is the live cluster's child. Not built |
| A `--rehearse` flag | Safety would rest on remembering it. Not built |
| An offline tool that restores one named backup | Vouching and the `etcd` protocol need running nodes, and the other 4,200 lines find tails and missing disks. Not built |
| **One parent, and a question wherever the inputs show another history** | Chosen. A trial of 13 lines, with no flags, already kept out the copy whose original never ran again |

With the old rules switched off, 22 of 149 tests of recovery, vouching and simulated restores failed, all about rival histories. Such tests now expect a refusal, and the right log after the answer.

## The design

A history has its cluster's ID, and a restore now uses that number in chains and segments too. [Package lineage](../internal/meta/lineage) is a pure function from the inputs and the flags to a parent or a question.
It is applied in three places, each as early as its input is known:

1. `metadata restore` compares the directory with the backup, and changes nothing if they do not fit.
2. The nodes compare their directories before any witness speaks. A directory that is left out tells the others, so that they wait too. Otherwise three of a rehearsal's machines would outvote the one live disk.
3. The rebuild compares the archives' segments and timelines. A timeline has a history's ID, its parent, its ancestors, and where the log went on after a lost end. Only an archive's owner writes one, so a rehearsal leaves none.

The answer is kept in the store, on each disk, in backups and in timelines.
It may be wrong, so an ancestor's disk keeps every copy with entries that the chosen history lacks or has trimmed. Those go under [`given-up/`](given-up.md).

## Wrong guesses

- **"A restore that never went on is no history."** Its nodes have heard each other's counts, and would refute the live disks. So a directory is of a history from the moment that it joins, and a restore that only some nodes joined needs `--from`.
- **"Then a restore that only asked is a history like any other."** The answer comes in a second restore, whose disks would then be siblings of the history that was chosen. So `--from` also admits a sibling in which none of the disk's logs went on.
- **"An ancestor's disk is just an older copy."** The live cluster is the ancestor of its rehearsal, and may have got further. What an ancestor wrote after the fork is left out.
- **"A disk of the parent may join any restore of that parent."** A rehearsal's machine that starts as it is offers just such a restore. A disk now joins only [the restore whose ID it was given](bugs/live-disk-joins-rehearsal.md).
- **"Founders with empty disks can name no parent, so a later disk must ask."** That stopped a restore which had seen one history. The founders now record the first disk's history before that disk joins.
- **"Hard links can keep such a disk as it was."** The store reuses the files of deleted copies.
- **"The rivals can go."** Copies that are started without a restore keep the cluster's ID, so no parent tells them apart. Mutual refutation is proof, and only ever stops a restore, so it stays.

## What it cannot do

Where no input knows of a later history, [positions can be given again](bugs/two-restores-one-position.md). After a wrong `--from`, the entries that were set aside can be saved to a file, but do not return to their positions.
