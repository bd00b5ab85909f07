# 60,000 connections

- **Question.** What is harmless for twelve clients, and ruins 60,000?
- **Answer.** Anything that does more work when the cluster is slow: timeouts that reconnect, heartbeats for each waiting request, and backlogs that are sent as many requests. After those, the CPU of an append that travels alone.
- **Status.** [A spare connection](spare-connection.md) and [a paced queue](queued-streams.md) have ended the collapses. The targets for latency and CPU are **missed**, as [the last section](#the-headline-benchmark) says.
- **Commits.** The first sections are of `7638d2d` and before. The benchmark is `d9bf3b2`, and the fewer pollers `a2f60de`.

**The problem.** The first run with 60,000 connections never reached 60,000. A pause of a few hundred milliseconds at the start
became a collapse that lasted as long as the load did. All figures here are from one 32-core machine that ran the five nodes
*and* five client processes, with other work beside them.

Each cause was something that is harmless for twelve clients, and makes a slow node slower when there are 12,000.

| Cause | How it showed | Change | With 24,000 clients at 60,000/s |
|---|---|---|---|
| Every client left a node after 120 ms of silence | The node's profile was accepts and handshakes | A writer that sends little waits eight times as long, with jitter, and far longer the next time | Before: 37% of the rate, median wait 8.7 s |
| A held append drew a heartbeat every 20 ms | Writes, with nothing being answered | Such a writer asks for one every 250 ms | After these three: the full rate, median 7.3 ms |
| Pooled gRPC buffers of 128 and 256 KiB | 161 MB of them, borrowed all at once after a pause | 32 and 64 KiB on the server | |

[A spare connection](spare-connection.md) has since replaced the first two of these changes. At the full size two more causes showed.

- **A backlog was sent as separate requests**, so a slow cluster was asked for more. A quiet writer now has one request out, and
  what piles up joins the next. With this the collapse ends by itself: the backlog cleared 8 s after the load stopped, not 85 s.
- **Writers were told that their position was forgotten.** 60,000 writers with several appends unresolved overran the table's
  allowance of answers. Nothing was lost or repeated, but the allowance is now four times as large.

**A wrong guess.** One clock for all the heartbeats looked cheaper than a timer for each stream. Its lock was taken three times
an append, and the loop waited on it. The timers are back. That took it out of the profile and did not lift the ceiling.

**The ceiling is CPU, and it stands.** Here an append that travels alone costs about 270 µs: 60,000 connections at 75,000 a second
took 20 cores, some 60% of them in the clients. No function has more than 3% of that. It is two system calls each way, five
goroutine wake-ups on each side, and a cache miss at every step, since no connection is warm. That rate held, with a median wait
of 6.7 ms and p99 of 90 ms. The tail looks like collections: a node has 235 MB of goroutine stacks to scan. 150,000 a second
does not fit on this machine together with its clients, and when it is offered, nodes miss heartbeats and hand over needlessly.

## With lines

[Lines](direct-transport.md) took a node from five goroutines for each connection to two, and starting the sender only when there is something to send, to one.
These runs had 24 of the cores, for the nodes and the clients together.

- At 120,000/s an append costs about 170 µs, 70 of them in the client. The kernel's share is 46. The rest is spread thin, over cache misses of 0.5 µs each on
  the twenty or so objects of a connection that nobody has touched lately.
- The nodes used as many cores at 80,000/s as at 120,000, so much of that is waking threads, and shrinks with the load.
- **The tail is the collector.** Each node collected every 0.55 s, for 30 to 70 ms on all its threads. The heap's [floor](memory.md) now rises with the stacks that there are to
  scan. At 100,000/s that took the median from 12 ms to 4.8, and p99 from 107 to 64, in one run each, for 180 MiB more on each node.
- A roll costs 20 to 30 ms more than with few writers, to encode and commit a checkpoint of 60,000. At peak that alone is nearly 1% of the time.
  Keeping the writers in blocks took the encoding from 22 ms to between 14 and 17 (`BenchmarkCrowd`, with cold caches). Larger blocks did no better.

On all 32 cores of a quiet machine 150,000/s is now carried, with a p99 of 31 to 57 ms and little to spare.
A p99 of 15 ms would need both gone: pooled buffers, so that collections are rare, and a checkpoint that is mostly made before the seal. Neither was built. [The goroutines went later](direct-transport.md#append-streams-without-goroutines).

## The headline benchmark

[Performance](../docs/performance.md) has its figures.
