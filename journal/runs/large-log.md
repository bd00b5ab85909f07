# A large log

- **Question.** Does a log with as many segments as 2 TB would have survive the loss, the retirement and the restart of machines, and can it be replayed?
- **Answer.** A loss, a retirement and restarts cost no entry, and appends went on. But the run was spoiled when the host took eight machines away at once. That lost 13 segments, and filled the disks.
- **Status.** One run. It does **not** show that nothing is lost from end to end, and should be repeated on machines that stay.
- **Commits.** A build of a quarter of an hour before `3c2e90d`. It has the stripes and the readers' limit. It lacks the turns among waiting clients and the low limit of a new replica, and its stripes of history were 2 MiB.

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

## What it taught

- **Copies are placed at random, so a large cluster loses something whenever three machines go together.** Eight of 42 hold all the copies of one segment in 205. That would be 20 of these, and repair saved some in the seconds
  between the losses, or chance did. Only zones prevent it. Copysets would make it rarer and larger, and were not tried.
- **Repair may take the last free space**, and appends then wait for a trim. With a fifth of the machines gone there was no room for three copies. The writers waited for 215 s, and then went on with no error.
- **A retirement runs at one node's `--repair-rate`**, whereas a repair uses many nodes. It moved 140 MB/s, against 700. At Kestrel's size it would be quicker to destroy a machine than to retire it.
- A roll keeps its sequencer, which therefore holds a copy of every segment until it is moved. That happened by itself, about every 10 GB, and the disks ended within 16 to 20 GiB of each other.
- Of 3,714 segments, 41 were opened because a replica dropped out, a sequencer was slow or lost, or the loglet failed.
