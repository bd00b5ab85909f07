# Catch-up: readers yield until they starve

**The problem.** Two demands pull against each other. A reader that catches up should at most double the appends' p99, and one run
had it go from 4.9 to 26 ms. Yet `verify` with seed 23 and 150,000 appends/s of 1 KiB failed because readers yielded too much. Five nodes
share one disk there. The checker reads each range before it trims it, so a slow reader means more to repair, and then a full disk.

**What was chosen.**

- Beside writes a node's reads take turns, and go to the device in pieces of 256 KiB. A scrub goes at a quarter of its speed.
- A reader draws back when its reads queue, but not below three times the growth of its log (`virtuallog/pace.go`).
- When reads have been many and slow for 300 ms, the store calls them starved (`disk/share.go`). They stop taking turns, and the replica
  says so in its answers. While a majority does, the sequencer has 512 KiB out and not 12 MiB.

The price is that enough readers on slow disks slow the appends, even readers of another log.

## Seed 23

Every run, each on a 32-core machine that ran nothing else, with 79 GB free. The first four builds also had counters compiled in.

| Build | Disk: overwrite, read (GB/s) | Result | Most disk used | Largest node |
|---|---|---|---|---|
| `8d2d75d`: pieces, no turns behind a backlog of writes, faster repair | not measured | **stopped** at 151 s with the disk nearly full and 13 GiB to repair | 75 GB | 570 MiB |
| And a reader keeps gaining, a crowd takes no turns, a slower scrub | 2.1, 4.2 | **failed** "service resumes"; stopped at 201 s | 63 GB | 617 MiB |
| And the narrow window, from the first slow read in a crowd | 1.7, 3.1 | passed, 16.1 million appends | 39 GB | 553 MiB |
| The narrow window only after 300 ms, as chosen | 2.8, 2.8 | passed, 14.6 million appends | 28 GB | 538 MiB |
| The same change, as `db9e0df` | 2.5, 1.9 | **failed** "service resumes": one segment of 166 MiB was left after 60 s | 48 GB | 568 MiB |

In the second, the trimmer had all eight reads out and still got 73 MB/s over 65 s: reading further ahead is not enough, and the appends
have to give way. The third let one healthy reader count as a crowd, and the appends' p99 beside it was 7.7 and 62 ms.

Letting short fills go before long ones was not tried. Most fresh segments lacked nothing, but it might have saved the last run.

**Still wrong.** Seed 23 still fails at times, though in the last run reads finished and the disk did not fill. For much of its long wait
the disk wrote only 400 to 500 MB/s and read about 200, as it did in stretches of the other runs. Why is not known.
A node passes 512 MiB under this overload, mostly in buffers of reads and of messages. In both runs that passed, one wait to become whole
took over 15 s of the 60 allowed. A disk of 1 GB/s, on which the failure was seen, was not tried again.

## Beside peak

One cluster at `8d2d75d`, and one replay of 4 GB for each setting. The calm p99 was 3.1 to 3.4 ms.

| Reads | MB/s | Appends' p99 (ms) |
|---|---|---|
| No turns | 1,258 | 7.9 |
| Turns, whole | 1,013 | 7.5 |
| Turns, in pieces of 256 KiB | 703, 625 | 5.4, 5.8 |
| That, with at most one read ahead | 605 | 4.7 |
| That, in pieces of 128 KiB | 471 | 4.2 |

A fixed short read-ahead would cripple a distant reader. The pace used to forget its best time at each segment, and so could take its own
queue for distance. Now it forgets only after it has drawn right back to no avail.

`benchmarks -scale 0.5 catch-up`, old and new by turns. The disk overwrote 1.6 to 2.8 GB/s and read 2.2 to 3.1. The builds differ in other work too.

| Build | Alone (MB/s) | Beside peak | p99 calm (ms) | in catch-up | in repair | Repair (s) |
|---|--:|--:|--:|--:|--:|--:|
| `16f444d` | 1,745 | 1,234 | 10.4 | 8.6 | 5.0 | 28 |
| | 1,920 | 1,396 | 10.2 | 11.2 | **287** | 50 |
| | 1,986 | 1,144 | 3.8 | **10.0** | 4.4 | 40 |
| `db9e0df` | 1,428 | 637 | 36.9 | 15.4 | 17.4 | 42 |
| | 1,562 | 794 | 3.5 | 5.2 | 3.8 | 42 |
| | 1,516 | 853 | 4.0 | **8.5** | **336** | 50 |

Both speeds are met in every run, though pieces cost a fifth of the speed alone. **The p99 is not reliably within double.** Of the two new runs whose
calm stretch was calm, one met both targets and one missed both. Two more replays, of the last build of the first table, gave 6.0 against 3.3 and 3.4.
The waits of 300 ms during repair came with either build, and their cause was not found.
