# 60,000 connections

- **Question.** What is harmless for twelve clients, and ruins 60,000?
- **Answer.** Anything that does more work when the cluster is slow: timeouts that reconnect, heartbeats for each waiting request, and backlogs that are sent as many requests. After those, the CPU of an append that travels alone.
- **Status.** [A spare connection](spare-connection.md) has ended the storms of connections, and an overload is now survived. A blackout's backlog drains at the rate of the storage, **which on a new virtual machine has taken a minute**. The targets for latency and CPU are **missed**, as [the last section](#the-headline-benchmark) says.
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

`make headline` has 60,000 uneven clients, 150,000 appends a second of 1 KB and twelve readers. Nine nodes and the load shared an otherwise idle virtual machine of 32 cores and its one disk.
`43e0bf2` ran by turns with `969ebed`, and `c26daf9` an hour later on another such machine. Every run is listed, and times are in milliseconds unless they say otherwise.

| | Target | `969ebed` | `43e0bf2` | `c26daf9` |
|---|---|---|---|---|
| Calm p99 | 15 | 7,406 (a collapse), 70, 61 | 60, 97, 75, 33, 36 | 67, 120, 77 |
| Calm p50 | | 2,834, 13, 14 | 12, 12, 12, 12, 11 | 12, 13, 11 |
| The readers' lag p99 | | 7,537, 95, 79 | 80, 135, 631, 52, 53 | 1,753, 328, 324 |
| The median swap's worst; a calm window's | Calm + 10 | 6,969; 8,210, 64; 54, 87; 51 | 52; 46, 58; 59, 72; 41 | 87; 36, 73; 46, 47; 47 |
| The sequencer killed | Calm + 60 | 6,179, 4,489, 445 | 385, 406, 227 | 599, 375, 323 |
| Another node killed | Calm + 60 | 8,233, 380, 305 | 202, 292, 191 | 230, 264, 246 |
| The sequencer frozen | Calm + 60 | 10,749, 2,046, 1,068 | 320, 415, 271 | 799, 357, 366 |
| Another node frozen | Calm + 60 | 17,795, 2,049, 390 | 413, 420, 413 | 417, 455, 472 |
| A blackout of 5 s: connections for each client | 3 | 36, 53, 87 | 0.9, 0.8, 0.8 | 1.0, 0.9, 0.8 |
| Every client answered after, s | 3 | 31, 42, 43 | 2.0, 2.4, 2.3 | **3.1**, 2.1, 1.8 |
| The backlog gone after, s | | Never | **Not in 60**, 11, 20 | 14, **not in 60**, 8 |
| Its rate; the best rate, in thousands | 80% | 102, 138, 97 | 236, 335; 238, 262; 230 | 301; 243, 212, 388; 267 |
| Handovers that nobody asked for | | 54, 28, 17 | 0, 0, 0 | 3, 1, 0 |
| The nodes' CPU for an append, µs | 3 × 25 | 109, 106, 106 | 94, 94, 95, 94, 94 | 94, 93, 94 |
| With TLS and tokens, one run: carried; p99; µs | 3 × 27 | 79,000; 10,355; 251 | All; 143; 109 | |

The runs of `969ebed` were stopped after 200 s. Its first, and the first two of `c26daf9`, lost processor time to the host. Every run of the later builds read everything back, with no violation.
In the two whose backlog stayed, the load dropped 106,000 and 348,000 appends that its writers had no room for. The echo server's figures are of the same sandbox as `43e0bf2`'s.
[On separate machines](runs/separate-machines.md), an earlier build did not carry the peak with TLS.

| Twice the best rate for a minute, on six cores | Target | `969ebed` | `ad41efc`, by turns with it | `c26daf9` |
|---|---|---|---|---|
| The best rate, in thousands a second | | 45, 59, 47 | 115, 121, 116 | 119, 118, 122 |
| The rate under the overload, as a share of that | 80% | 134, 110, 123% | 108, 117, 113% | 119, 118, 122% |
| Handovers that nobody asked for, the search for the best rate included | None | 2, 0, 2 | 0, 0, 0 | 0, 0, 0 |
| New connections | | 5,789, 56,009, 84,638 | 5,979, 1,278, 6,347 | 57, 0, 0 |
| The median latency; the worst, s | | 5.4 to 6.4; 30 to 39 | 3.2 to 3.4; 14 to 26 | 0.9; 57 to 58 |
| Calm again after the backlog, s | 2 | 0 | 0 | 0 |

Part of the higher rate is that readers now yield: they were over 70 s behind at the end. And `c26daf9` favours the many small requests, so the busiest writers wait for most of the overload.

### The release

`8bca06a` ran by turns with `969ebed` on a machine that had been in use for hours. The runs of `969ebed` had a calm period of 10 s where ours had 20, no `etcd` and no swaps, and were stopped after 115 s.

| | `969ebed` | `8bca06a` |
|---|---|---|
| Calm: p50; p99 | 12, 12, 6.1; 31, 32, 15 | 7.9, 7.8, 12; **77, 61, 77** |
| The sequencer killed; frozen | 247, 317, 227; 4,970, 1,054, 1,051 | **305, 275, 308; 362, 359, 195** |
| Another node killed; frozen | | **236, 328, 272; 218, 1,489, 153** |
| A blackout: connections for each client; every client answered after, s | 43, 54, 59; 36, 33, 38 | 0.85, 0.84, 0.83; 2.5, 2.1, 2.1 |
| The backlog gone after, s | Not in 60 | 11, 15, 12 |
| Its rate; the best rate, in thousands | 166, 152, 134 | 317; 195, 280; 210, 291; 204 |
| Handovers that nobody asked for | 25, 33, 23 | 0, 1, 0 |
| The nodes' CPU for an append, µs | 105, 105, 104 | 89, 89, 93 |
| Twice the best rate on six cores: the share of it that is served | | 106, 114, 152%, with no handover, and calm as soon as the backlog was gone |

**Our calm p99 is worse than that of `969ebed` here, and a killed sequencer costs no less.** In a typical calm second the p99 was 15 to 30, and two seconds of the twenty had 80 to 130. We did not find their cause: it is not the rolls,
and the nodes collect garbage more often than that. Calm periods of 6 to 8 s of earlier builds had 25 to 49. A further calm period, with Go's collector tracing, had a p50 of 156 and a p99 of 602, which is not explained either.
The 1,489 ms was the fourth failure in a row, when the nodes were near their limit of 20,000 files and may have refused spares. The host took processor time from the first two overloads. TLS was not measured again.

### What limits it

**The machine is short of cores.** At peak the nodes take 14 of the 32, and the load 10. The profile is flat: system calls are 43% of the nodes' time, sending answers 15%, the pollers' reads 15 to 18%, the readers about 20% and the collector 8%.
So a message waits for a thread at every hop, and any extra work is felt at once.

**A lost node** costs about 100 ms of detection, since heartbeats on that machine are often tens of milliseconds late and the timeout follows them. The rest is 7,000 clients opening a stream and sending again at once, with no cores to spare.

| Tried | Result |
|---|---|
| Fewer pollers for thousands of light writers | 101 to 91 µs an append. Kept |
| Four threads for each node that shares a machine | A gain. Kept for `switchyard dev` |
| Batches 1.5 ms apart | About 15% less CPU, for latency at every other load. A floor of 0.6 ms was kept |
| Sending from the caller's goroutine; wider spacing under queueing; collecting less often | Nothing |
| [Asking the spare, in place of being told](spare-connection.md) | Two to four times slower |

**A blackout's backlog drains at the rate of the storage.** While it lasts, callers raise the load to 270,000 a second, which is 810 MB/s for three copies on one disk. [Pacing the queue](queued-streams.md#a-backlog-that-did-not-drain)
ended two of the loops that kept it there. For the rest I blamed the disk, and these runs of `453e361` tested that. Each had only a calm period and the blackout, and the machine's counters were read every few seconds.

| Machine and storage | Written in the drain, MB/s | Processor time that the host took | All answered after, s | The backlog gone after, s | At a rate of |
|---|---|---|---|---|---|
| A new virtual machine, on its first run | 300 to 1,300 | Up to 30% | 1.5 | 52 | 196,000 |
| The same, on its second | 770 to 1,470 | Up to 2% | 1.2 | 8.9 | 363,000 |
| The same, with the data in memory that it had never touched | | Up to 10% | 1.5 | 49, and the load dropped 111,332 | 235,000 |
| A machine that had been in use for hours | About 1,200, of the 1,300 to 1,700 that `dd` gets | None | 1.1; 1.0 | 9.1; 8.8 | 354,000; 360,000 |
| The same, on 20 of its cores | | | 1.7 | 15 | 290,000 |

So the slow drains are those in which the host has to find new blocks or [new memory](memory.md) for the machine. Readers that lag keep the log from being trimmed, so its files cannot be recycled. In the fast drains no node used more than 2.2 of its 4 cores.
I had expected data in memory to prove the point by being fast, and it was slow for the same reason. **Nothing was changed for this.** Storage that cannot take the callers' repeats as well as the load drains slowly, at its own rate,
since a writer sends even what its caller has given up on.
