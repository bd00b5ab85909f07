# A large log

- **Question.** Does a log with as many segments as 2 TB would have survive the loss, the retirement and the restart of machines, and can it be replayed?
- **Answer.** Yes, as far as two runs show. On 44 machines with 265 GB a loss, a retirement and restarts cost no entry, but the host then took eight machines away at once. That lost 13 segments, and filled the disks.
  [A scaled repeat on one machine](#again-scaled-on-one-machine), with as long a chain and 18 GB, was read back to the last append and had lost nothing.
- **Status.** One run of each. That nothing is lost from end to end is shown **only at 18 GB, in one machine's memory**. The run at full size should be repeated on machines that stay.
- **Commits.** The first run is of a build of a quarter of an hour before `3c2e90d`. It has the stripes and the readers' limit. It lacks the turns among waiting clients and the low limit of a new replica, and its stripes of history were 2 MiB. The repeat is of `e60dc87`.

## On 44 machines

There were 44 virtual machines, each with 4 cores and 24 GiB of free disk, and no zones. Entries had 1 KiB. Each load of 30 or 60 s added up a digest of its entries and their
acknowledged positions, and the readers did the same for each load that they found. From the second step on, the load was 30,000 appends a second.

| Step | Time | Appends: a typical second's p99; the worst, in ms |
|---|---|---|
| 254 million entries, as fast as they were taken, in segments of about 100 MB | 33 minutes, or 128,000 a second | Saturated |
| Segments of 2 MiB, until there were 3,714 with 265 GB | 2 minutes, with ten rolls a second | 48; 1,227 |
| A machine with 229 copies and 19.7 GB is destroyed | All were made again in 43 s, of which 15 were the wait before repair | 42; 152 |
| A machine with 233 copies and 16.4 GB is retired | 119 s | 49; 800 |
| Nothing is done | | 93; 1,415 |
| **Eight of the other 42 vanish within 6 s** | Repair had filled the disks two minutes later | Stopped for about four minutes, until the first trims |
| Ten readers replay a tenth each, while the log is trimmed behind the first | 116 to 223 s. One reader's machine vanished, and three others read its share in 44 s | |
| The remaining 34 nodes restart, 4 s apart, partly during the replay | Each stopped in 45 to 218 ms and served again in 250 to 1,265 | 78; 1,200 |

Listing the whole chain took 0.17 s at 3,150 segments. No node's resident memory passed 889 MiB. The restarts' figures are of the 31 machines that still existed when they were collected.

**What was read back.** All three copies of 13 segments were on the eight machines, and `status` named those ranges and what to do. Twelve of them, with 1,190,674 entries, lay in the first 264,000,000 positions.
The readers skipped them and found the other 262,809,326 entries, none corrupt. The digests of 53 loads matched exactly. Sixteen loads overlapped a lost range, and were short by 1,190,674 entries in all.
One more straddled the end of the replay. No append failed, or was answered out of order. **The last 15 million entries were not read back**, which include those appended during the restarts, because machines went on vanishing.

The replay went through segments whose first machines were gone, and through at least 41 that had been down to one copy.

### What it taught

- **Copies are placed at random, so a large cluster loses something whenever three machines go together.** Eight of 42 hold all the copies of one segment in 205. That would be 20 of these, and repair saved some in the seconds
  between the losses, or chance did. Only zones prevent it. Copysets would make it rarer and larger, and were not tried.
- **Repair may take the last free space**, and appends then wait for a trim. With a fifth of the machines gone there was no room for three copies. The writers waited for 215 s, and then went on with no error.
- **A retirement runs at one node's `--repair-rate`**, whereas a repair uses many nodes. It moved 140 MB/s, against 700. At Kestrel's size it would be quicker to destroy a machine than to retire it.
- A roll keeps its sequencer, which therefore holds a copy of every segment until it is moved. That happened by itself, about every 10 GB, and the disks ended within 16 to 20 GiB of each other.
- Of 3,714 segments, 41 were opened because a replica dropped out, a sequencer was slow or lost, or the loglet failed.

## Again, scaled, on one machine

Nine processes shared 8 cores and loopback, and each had a tmpfs of 10 GiB. **So the times say nothing about disks or links.** Entries had 1 KiB and were incompressible, and segments rolled at 4 MiB throughout.
Twelve writers sent 50,000 appends a second for the first step, and 10,000 from then on. A small driver around package `bench`, which was not kept, ran the load and the replay.

| Step | Time | Appends: a typical second's p99; the step's p99; the worst, in ms |
|---|---|---|
| 16 GB are written, with eleven rolls a second | 315 s | Not taken; 8.8; 75 |
| Nothing is done | 10 s | 4.2; 4.4; 13 |
| The sequencer's node, with 1,184 copies and 5.7 GB, is killed and its disk deleted | All were made again in 31 s, of which 15 were the wait before repair | 7.2; 9.6; 46 |
| A node with 1,549 copies and 7.5 GB is retired | 36 s | 6.2; 7.9; 21 |
| A new node joins, and a third, with 1,641 copies and 7.9 GB, is destroyed | 40 s, with the same wait | 6.4; 6.8; 22 |
| The seven that remain restart in turn | 18 s. Each stopped in 66 to 109 ms and served again in 210 to 301 | 5.7; 6.1; 31 |
| One reader replays 3,762 segments with 17.9 GB, while the log is trimmed to its position every second | 20 s | 15; 15; 34 |

**The reader went on to the last append, and found all 17,359,525 entries.** None was corrupt, and the digest of entries and positions matched the writers'. No append was refused, failed or was answered out of order.
Of the 3,431 segments from before the first loss, 74 had lost all three of their first nodes, and 1,016 two. Four segments were opened by something other than a roll: two for the lost sequencer, and two for nodes that were stopping.
Listing the chain took 0.16 s, and no node's resident memory passed 662 MiB. None of the three nodes that left was a member of the metadata store.

**The disks fill unevenly until they are nearly full.** The sequencer holds a copy of every segment, and moves only when a successor has twice its free space. The standby holds none, and here it got its first copy when it became the sequencer, after 1,001 segments.

| When | GiB used, of 10 on each node |
|---|---|
| 4.8 GB are written | The sequencer 4.9, the standby 0, and the others 1.3 to 1.6 |
| 11.2 GB | The sequencer 6.6, the one before it 5.0, and the others 3.2 to 3.6 |
| 16.5 GB | Two former sequencers 7.1 and 7.4, and the others 5.0 to 5.9 |
| After the first repair; after the retirement | 6.2 to 7.7; 7.7 to 8.1 |
| Before the replay | The new node 6.6, and the others 8.4 to 8.7 |

No disk filled. The retirement moved 207 MB/s, which is more than one node's `--repair-rate`, unlike the first run's. We did not find out why.
