# Catch-up: readers yield, even when they starve

**The problem.** Two demands pull against each other. A reader that catches up should at most double the appends' p99, and one run
had it go from 4.9 to 26 ms. Yet `verify` with seed 23 and 150,000 appends/s of 1 KiB failed because readers yielded too much. Five nodes
share one disk there. The checker reads each range before it trims it, so a slow reader means more to repair, and then a full disk.

**What was chosen.**

- Beside writes a node's reads take turns, and go to the device in pieces of 256 KiB. A scrub goes at a quarter of its speed.
- A reader draws back when its reads queue, but not below three times the growth of its log (`virtuallog/pace.go`).

**What was built and taken out** (`db9e0df`). When reads had been many and slow for 300 ms, the store called them starved. They stopped taking turns, and
while a majority of replicas said so, the sequencer had 512 KiB out and not 12 MiB. That got seed 23 through two runs of three. But it hands the writers' fate to
any reader. Here twelve readers replay *another* log for 10 s, beside 150,000 appends/s, on a disk that gave 0.6 to 1 GB/s. One run each:

| | Appends in the worst second | Longest p99 of a second | Refused | Read |
|---|--:|--:|--:|--:|
| Appends give way (`db9e0df`) | 9,435 | 6.7 s | 515,555 | 5.8 GB |
| They do not, but starved reads take no turns | 92,055 | 1.3 s | 0 | 5.2 GB |
| Reads take no turns behind a backlog of writes (`bb18cbf`) | 137,796 | 0.12 s | 0 | 3.7 GB |
| **Reads always take turns** | 92,824 | 0.75 s | 0 | 3.0 GB |

The last three differ by less than the disk did from minute to minute, and the last is the simplest. The first is an outage. A fleet of replicas that comes back
from a day away must not stop the log, so readers yield, and a disk that cannot serve both leaves them behind.

## Seed 23

Every run since [the first two](verify.md#seed-23-repair-on-a-saturated-machine). One more, just before `8d2d75d` and beside other work, broke "service resumes" and
"reads finish" and was stopped with the disk nearly full. These had a 32-core machine to themselves. The first four builds also had counters compiled in.

| Build | Disk: overwrite, read (GB/s) | Result | Most disk used | Largest node |
|---|---|---|---|---|
| `8d2d75d`: pieces, no turns behind a backlog of writes, faster repair | not measured | **stopped** at 151 s with the disk nearly full and 13 GiB to repair | 75 GB | 570 MiB |
| And a reader keeps gaining, a crowd takes no turns, a slower scrub | 2.1, 4.2 | **failed** "service resumes"; stopped at 201 s | 63 GB | 617 MiB |
| And the narrow window, from the first slow read in a crowd | 1.7, 3.1 | passed, 16.1 million appends | 39 GB | 553 MiB |
| The narrow window only after 300 ms | 2.8, 2.8 | passed, 14.6 million appends | 28 GB | 538 MiB |
| The same change, as `db9e0df` | 2.5, 1.9 | **failed** "service resumes": one segment of 166 MiB was left after 60 s | 48 GB | 568 MiB |
| `82d243f`, without it, and with the data in memory | no disk | passed, 16.1 million appends | 45 GB | not measured |

In the second, the trimmer had all eight reads out and still got 73 MB/s over 65 s: reading further ahead is not enough, and the appends
have to give way. The third let one healthy reader count as a crowd, and the appends' p99 beside it was 7.7 and 62 ms.

Letting short fills go before long ones was not tried. Most fresh segments lacked nothing, but it might have saved the last run.

**Still wrong: expect seed 23 to fail on one shared disk.** It writes up to five copies of 154 MB/s, and seven readers that have fallen out of the caches each want
as much again. That is about 1.8 GB/s, and in the long waits the disk wrote 400 to 500 MB/s and read about 200. The run in memory is a diagnosis, and no pass of the test as it
failed. Even there the trimmer fell 30 GB behind, and two waits took over 15 s of the 60 allowed, so the disk is not the only limit. No run got a wrong answer.

A node also passes 512 MiB under this overload, mostly in buffers of reads and of messages.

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
