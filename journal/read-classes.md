# Classes and shares in place of feedback

- **Question.** Who reads first when disks or memory are short, and who is refused?
- **Answer.** Four classes with guaranteed rates and bounded queues. In each, a log may hold only as much as is still free.
- **Status.** It stands.
- **Commits.** `4139674`. The feedback loops are in `7b2e298`.

## The problem

No read was ever refused, and nothing bounded what a stalled reader held: 2,000 unread reads took a node to 6 GiB. [Four feedback loops](#before-readers-shared-and-the-hindmost-went-first) decided who read first, each with an estimate of its own.
They served the oldest history first, whoever wanted it, so random old reads starved followers, and their probes queued with seals.

## What replaced each loop

| Before | What it was for | Now |
|---|---|---|
| The disk estimated its latency, and read one more piece at once for each 2 ms | A saturated disk must still serve readers | Each class is guaranteed 128 MiB/s, which is a piece each 2 ms. No estimate is needed |
| The oldest segment went first, by `Range.Rank` | Readers that are behind converge, and share each read | Classes go in order, and logs take turns. Only among one log's scans of history does the disk go from the lowest position up, which its own index tells it |
| Gateways agreed on a replica once disks seemed slow | The same | They always agree for scans of history, and spare only the busiest sequencer |
| A reader drew back when its reads queued, unless its log grew fast | To keep the queues short, yet gain on the log | A window that opens with each page taken, up to 24 MiB for a lone reader, from a bounded pool. The queue is at the disk, where appends do not wait in it |

**Strict priority alone was rejected.** A greedy reader of history would stop repair, and followers that fall behind at every fault would stop the reader that a trim waits for.
**So was first come, first served within a log.** Seven readers at different places would each get a seventh of the disks, which is the arithmetic by which seed 23 of `verify` filled its disk.

Critical reads are never refused. The number of logs bounds them, and a refusal would only restart a seal.

**Seed 23 has not been run at full size on this design.** The rates and windows above were chosen to equal what the loops reached on a saturated disk. At a tenth of its rate, with greedy clients added, it passed.

## Shares

A fixed share for each log is too small when one log of a thousand is busy. [`quota`](../internal/flow/quota/quota.go) lets a log take more only while it holds less than is free. One greedy log gets half, two get a third each, and there is no setting.

A gateway takes a read's memory from one of four pools before it asks for the bytes, and gives it back when the client's connection has them. A client that takes nothing for half a second loses its read-ahead.
It is evicted only if others are waiting for its memory. New reads of a log are refused, before even their tail check, while that log's queue is long or stands still.

**A turn at a pool is a length of time, not one page.** At first a reader went to the back of its log's queue after each page. A stalled client keeps its memory for half a second, so in a simulated storm of
83 to 250 stalled reads a second, a prompt reader of 60 MB waited up to 49 times, and took 4 to 29 s. Now a reader keeps its memory for as long as the log's clients have lately taken over a page.
It waits once, and takes 0.8 to 1.5 s. A fixed turn of half a second would make a crowd of prompt readers keep new ones waiting for seconds.

**Within a log, clients take turns too.** A new reader still had to get into the queue, and was refused along with the storm that had filled it. So each queue of reads is now served by source, which is a principal and
a host, then by connection, and only then in order. A connection with nothing in a full queue may still join it. By connection alone, a storm could have opened one for each read. By source alone, it would have
stopped the other programs on its host. A storm on more than 256 connections still does that to those that share its principal and its host.

## Before: readers shared, and the hindmost went first

The classes have replaced the mechanisms of this section. Commit `7b2e298` has them. The problem, and seed 23, still stand.

**The problem.** Two demands pull against each other. A reader that catches up should at most double the appends' p99. Yet `verify` with
seed 23 and 150,000 appends/s of 1 KiB failed because readers yielded too much. Five nodes share one disk there, and write up to five copies
of 154 MB/s. Six followers fall out of the caches at every fault, and the checker reads each range before it trims it. So slow readers mean
more to repair, and then a full disk.

**How the cause was found.** For a long time this was put down to arithmetic: seven readers and five copies need 1.8 GB/s. Printing each reader's
place every two seconds showed something else. The disk read 170 MB/s, and **each reader got 5**. By the code, the rest went to the scrub, which
took no turns, to hedges of reads that were only queued, and to the edges of striped reads. Readers a few hundred megabytes apart each read the same
bytes for themselves. And repair began with the oldest segments, which trimming was about to drop.

**What was chosen.**

- A store reads in **pieces** of about 256 KiB, and keeps the last 16 MiB. Readers that want a piece at about the same time share one read (`disk/piece.go`).
- Beside writes it reads one piece at a time, and one more for each 2 ms that the device takes, up to twelve. So on a quick disk nothing changes, and on a
  saturated one readers still get about 110 MB/s from each node (`disk/turns.go`).
- Of the pieces that wait, **the oldest history goes first**, three turns in four. The hindmost reader gains on the next until they share, and so on: within
  seconds the followers moved as one. Seals, takeovers and repair go before them all.
- Once disks are slow to answer, all gateways ask the same replica for the same stretch, even if they have a copy of their own (`quorum/read.go`).
- A reader draws back when its reads queue, but not below three times the growth of its log, for which it may have 32 reads out (`virtuallog/pace.go`).
- [Repair](repair.md) begins with the newest segment, and is twice as fast. A scrub rests eight times as long as it waited.

**The price.** On a disk that cannot serve both, appends keep only about half of it while readers are behind. In these runs they fell to
50,000–100,000 a second at such times, where they had kept 100,000–180,000 and the readers next to nothing.

### What else was tried

| Option | Result |
|---|---|
| Reads always take turns, one at a time (`5a05347`) | The failure above |
| Appends give way to starved readers (`db9e0df`) | Passed two runs of three. But twelve readers of *another* log cut the appends to 9,435 a second, and 515,555 were refused |
| Reads earn a byte for every two that their store writes (`4e9bd24`) | Exact on paper. But a store that is hardly written earns nothing, and still waits in the shared device's queue. The trimmer got 26–99 MB/s of a log that grew by 100–245 |
| Sequencers are asked last, even when disks are crowded (the same commit) | With three logs that left two nodes to serve everyone, with hundreds of pieces waiting |
| An idle store reads 16 pieces at once (`e8ae26e`) | It may share its device. Beside twelve readers the appends' p99 was 23, 65 and 20 ms, against 10, 10 and 13. Now it reads 4 |
| One more piece for each 3 ms, up to eight (`4abe80b`) | Meant to spare the appends further. It failed three runs of seven, below |
| Reading through the page cache | Not built. Fresh memory [is slower here](memory.md) than the disk |

A review then found five regressions, all mended in `24f3430`. Two stalled readers could use up a node's read-ahead and slow a takeover from 1.5 to 5.1 s. A seal's read
queued behind repair, and a deletion behind other copies' reads. A retry always asked the same replica. And a damaged piece, once kept, hid the damage from the audit.

### Seed 23

    switchyard verify --seed 23 --rate 150000 --size 1024 --protocols quorum,striped --duration 120s

The test is unchanged. These are all the full runs since [the first two](runs/verify.md#seed-23-repair-on-a-saturated-machine), with other seeds where it says so. No run got a wrong answer.
The *quick* disks wrote 1.3 to 2.8 GB/s, and fell to about 0.7 for tens of seconds; their machines ran nothing else. The *slow* one gave 0.5 to 0.9 GB/s, beside other work.
Runs marked † had progress printing compiled in.

| Build | Disk | Result | Most disk used (GB) | Largest node (MiB) |
|---|---|---|---|---|
| About `8d2d75d` | slow, quick †, quick † | **failed** three times | up to 75 | 617 |
| Appends give way, up to `db9e0df` | quick | passed †, passed †, **failed** | 39, 28, 48 | 568 |
| `82d243f`, data in memory | none | passed | 45 | |
| `5a05347` | slow † | **failed** at 74 s | full | 618 |
| Just before `4e9bd24` | slow † | **stopped**, with the disk nearly full | full | |
| `e8ae26e` | slow † | passed | 23 | |
| `4abe80b` | quick | **failed**, passed, passed; seeds 2304 and 2305 passed, 2306 **failed** | 56, 54, 43; 36, 42, 78 | 476 |
| `24f3430` | slow † | **stopped**, with the disk nearly full | full | |
| About `6b98760` | slow † | passed | 21 | |
| `8a0be83`, with the slower repair | quick † | passed twice; 2306 passed | 42, 39; 27 | 463 |
| **`d1ab25d`** | quick † | passed twice; 2306 passed | 38, 42; 45 | 456 |
| | slow | passed twice; 2306 passed † | 22, 30; 21 | 449 |
| `dc9cf6f` | slow | passed twice; 2306 passed | 33, 34; 33 | 449 |

**The margin is fair and not wide.** On the quick disks the longest waits for a whole cluster were about 40 s of the 60 allowed, and the trimmer still fell up to 9 GB behind, mostly while faults were in force.
On the slow disk the cluster took only 9 to 11 million appends in a run, of the 20 million or so that were offered.

### Twelve readers at once

`benchmarks -scale 0.5 replays`, old and new by turns, beside 150,000 appends/s. Speeds are the slowest reader's.

| Build | Each at its own place: MB/s | Appends' p99 (ms) | All at one place: MB/s | Appends' p99 (ms) |
|---|---|---|---|---|
| `ef5f5d6`, before | 125, 171, 112, 121 | 10, 12, 19, 10 | 138, 172, 89, 161 | 7.6, 9.4, 9.5, 9.3 |
| `4abe80b` | 113, 107, 100, 138 | 7.9, 8.1, **59**, 9.0 | 303, 289, 311, 290 | 9.8, 13, 14, 9.4 |
| `5a05347`, the slow disk, half the data | 35, 27 | 594, 204 | 31, 24 | 239, 182 |
| `6b98760`, the same | 38, 41 | 211, 60 | 113, 146 | 381, 87 |
| `9880863`, alone, on a disk with slow spells | 78, 65, 72 | 13, 23, 55 | 307, 254, 172 | 9.2, 33, **231** |

### One reader beside peak

One cluster at `8d2d75d`, and one replay of 4 GB for each setting. The calm p99 was 3.1 to 3.4 ms.

| Reads | MB/s | Appends' p99 (ms) |
|---|---|---|
| No turns | 1,258 | 7.9 |
| Turns, whole | 1,013 | 7.5 |
| Turns, in pieces of 256 KiB | 703, 625 | 5.4, 5.8 |
| That, with at most one read ahead | 605 | 4.7 |
| That, in pieces of 128 KiB | 471 | 4.2 |

So the two targets, 460 MB/s and twice the calm p99, leave little room between them. A fixed short read-ahead would cripple a distant reader. The pace used to forget its best time
at each segment, and so could take its own queue for distance. Now it forgets only after it has drawn right back to no avail.

`benchmarks -scale 0.5 catch-up`, old and new by turns on quick disks:

| Build | Alone (MB/s) | Beside peak | p99 calm (ms) | in catch-up | in repair | Repair (s) |
|---|--:|--:|--:|--:|--:|--:|
| `5a05347` | 1,213 | 782 | 3.3 | 5.9 | 4.0 | 42 |
| | 1,507 | 1,178 | 3.9 | 6.1 | 5.1 | 33 |
| | 1,395 | 835 | 2.9 | 4.9 | 3.9 | 32 |
| `9880863` | 1,494 | 639 | 3.4 | **7.0** | 4.2 | 25 |
| | 1,719 | 1,301 | 3.7 | 5.5 | 3.7 | 22 |
| | 1,469 | 827 | 3.6 | 5.9 | **69** | 47 |

Both speeds are met in every run. **The p99 is not reliably within double.** Catch-up was just over in one run, and repair far over in another.
Two earlier series of runs had the same: a p99 in repair of 83, 287 and 336 ms, in three runs of twelve, on old and new builds alike.

We suspected the loss of a follower that also led the metadata store, but twenty such losses had a worst latency of 19 ms (`leading-follower-killed` and `-frozen`, at 50,000/s, data in memory).
In the one slow run that had it, a small synced write by another program stalled at about the same moment. So the likely cause is these disks, which are at times much slower
over new blocks, as repair writes them. That is not proven. Repair could yield further, but its floor is what lets seed 23 pass.
