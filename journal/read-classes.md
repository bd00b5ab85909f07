# Classes and shares in place of feedback

**Question.** Who reads first when disks or memory are short, and who is refused?
**Answer.** Four classes with guaranteed rates and bounded queues. In each, a log may hold only as much as is still free.
**Commits.** `disk, loglet, virtuallog: reads by position, in classes, within budgets`.

## The problem

No read was ever refused, and nothing bounded what a stalled reader held: 2,000 unread reads took a node to 6 GiB. [Four feedback loops](catch-up.md) decided who read first, each with an estimate of its own.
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
