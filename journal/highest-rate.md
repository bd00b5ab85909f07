# The highest rate

- **Question.** Why did `7b2e298` carry 520,000 to 540,000 appends a second, where later builds carried 290,000 to 365,000?
- **Answer.** Probably because they wrote more to blocks that the disk had not had lately. A busy log now stays on its nodes, and they keep more trimmed files. That took it from about 320,000 to 460,000.
- **Status.** It stands, but **the aims are missed**: 520,000 held for 30 s, and a million in memory. There was one series of runs, with one or two of each kind, and `7b2e298` itself gave 179,000 and 509,000 in it.

## The roofline

The test machine's one disk writes 3.2 GB/s over the same blocks. Three copies of 1 KB entries would allow 990,000 a second, and four 740,000.
Once about 8 GB of new blocks have been written, it takes more of those at only 350 to 600 MB/s, and the log falls to between 115,000 and 200,000. The nodes use five of 32 cores, and the busiest loop is under half used.

So what counts is how much is written anew. A log that keeps two seconds has 5 to 8 GB of files at this rate, and three things added to that:

- **Each roll drew new replicas**, about once a second. The trimmed files were then often on nodes that the log had left, and 50 to 200 MB/s went to new blocks for good.
- **A node kept only 2 GiB of trimmed files.** When the rate dipped, the trims left more than that, and the excess was freed just before it was needed.
- **The benchmark had changed.** That of `7b2e298` keeps one second, and today's keeps two.

## Each change

`bin/benchmarks -warmup 9s -scale 0.25 max-throughput` ran under the fourth copy, on 32 quiet cores, in the order of the first column. Rates are in thousands a second over 15 s. No run of the later builds had a violation.

| Run | Build | Rate | The best and worst two seconds | New blocks after the first 9 s, MB/s |
|---|---|--:|---|---|
| 1, 9 | `7b2e298`, with its own benchmark | 179, 509 | | 190 to 380; 0 to 240 |
| 2 | Before | 336 | 617, 210 | 30 to 200 |
| 10 | The same, with no fourth copy while over 8 MiB wait to commit | 311 | 646, 191 | 0 to 210 |
| 3 | Before, with 16 GiB of trimmed files | 368 | 686, 145 | 0 to 210 |
| 4 | **That, and the log stays on its nodes** | **461** | 705, 217 | 0 to 30 |
| 5 | That, and no fourth copy while over 8 MiB wait | 464 | 704, 227 | 0 to 450 |
| 8 | Run 5 with segments of 128 MiB | 491 | 662, 21 | 0 to 1,030 |
| 7 | Run 5, keeping one second | 146 | 654, 11 | 10 to 310 |
| 6 | Run 5 in memory | 374 | 1,156, 197 | 200 to 490 |

The larger pool's own gain is within the noise, and staying was not run without it. Skipping the fourth copy gained nothing, and was not kept. Smaller segments took two thirds more memory for a gain within the noise.

On four cores of a busy machine, with the data in memory, the processors are the limit and the changes gained nothing: 437, 352 and 410 before, and 366, 446 and 342 after, by turns.
But from the 18th second on, new pages were taken at up to 7, 372 and 219 MB/s before, and 31, 24 and 16 after.

A log stays only while it is busy and has at most 32 segments, and only on nodes that are as healthy as those drawn, spread as well over the zones, and have four fifths of their room. So a log that keeps much is still spread over the cluster.

## What is left

- **The disk still dips with no new blocks.** Run 4 wrote between 1.0 and 2.1 GB/s over old ones, and run 7 got 40 MB/s for seconds. The cause was not found. The host's cache is the suspect, in which case reusing the file written last, and not the largest, may help.
- **In memory a replica that must touch new pages gets about 450 MB/s.** If the other two have old files it falls 40 MiB behind and is dropped, and its replacement has no old files either. That happened at least four times in run 6, whose last seconds ran at 1,156,000.

## Wake-ups between a batch's arrival and its acknowledgement

A small program answered 1 KB messages from a socket, at under 1,000 a second, each after a synced write of 4 KiB. It ran once on four cores of a busy machine, and twice for today's way. It is in the commit "disk: count the wake-ups of four ways to sync, and sample a run's new blocks".

| | Wake-ups | CPU, µs | p50, µs |
|---|--:|--:|--:|
| No write at all | 3.0 | 51 | 84 |
| **A worker writes and syncs, as today** | 7.7, 8.0 | 103, 115 | 211, 241 |
| The worker uses one call, with `RWF_DSYNC` | 7.8 | 105 | 214 |
| `io_uring`, with its completions through Go's poller | 7.0 | 95 | 268 |
| The goroutine that read the message writes it | 6.5 | 82 | 194 |

The worker already runs the loop itself when its sync returns, so the only hop is the one to the worker. Removing it saves about one wake-up of eight, and a disk that hangs would then stop a peer's connection. Nothing was changed.
