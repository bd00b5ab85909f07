# Append streams without goroutines

**Question.** What does a node spend on 12,000 connections that each append a few times a second, and how much of that can a design avoid?
**Answer.** A few epoll loops serve every append stream of the direct transport. A stream has a goroutine only while one of its requests must wait.
**Commits.** `line, server: append streams are served by a few pollers, without goroutines`.

## The problem

[With a goroutine for each connection](crowds.md), 150,000 appends a second only just fitted on one machine, and the heap was allowed to grow by ten times the stacks so that
collections were rare. The [memory limit](overload.md) then took that room away, and its guard asked every socket for its backlog. The case had become [slower than before](successor.md).

## Options

| Option | Result |
|---|---|
| Raise the memory limit, and make the guard cheaper | Not tried. It gives back the old latency at best, which missed the target, and a node must stay under a gigabyte |
| Start a goroutine whenever a socket is readable | Not tried. It saves the stacks, but keeps a wake-up for each message, and hands appends to the loop one at a time |
| A library such as gnet or netpoll | Not tried. They bring their own listeners, and this port's handshake and TLS are shared with gRPC |
| **A few pollers, and a goroutine only to wait** | Chosen |

The call begins as before, in a goroutine, behind the access gate. After the first request the handler *parks* the line: the socket leaves Go's poller for an epoll set, and the call's contexts, headers and buffer are dropped.
A poller reads every socket that is ready, and posts the round's appends to the loop at once. A second goroutine writes the answers. A request that needs a lookup, a writer or room in a budget pauses its line, and gets a goroutine
that runs the same code as a gRPC stream does. So there is one append stream with two drivers, and not the second copy that [was feared](lines.md).

TLS needed no code of its own. `crypto/tls` goes on after a temporary error from a read, and the socket beneath it keeps what a write could not send.

A poller with thousands of lines starts its rounds up to 0.4 ms apart. Go's timers are too coarse for that, and its poller would wake a thread for each message meanwhile, so the set lies behind a second epoll instance that is shut while the poller sleeps.

## Measurements

Five nodes and five load processes shared one 32-core machine, whose host was contended. One run each, of the case `crowd`: 60,000 connections at 150,000/s.

| | Before (`083d2c1`) | Parked |
|---|--:|--:|
| Latency: p50; p99 (ms) | 1,775; 4,633 | 43; 171 |
| The nodes' cores | 17.2 | 12.2 |
| Resident memory that the load added, for each connection (KiB) | 43 | 12 |

## The sequencer's loop

With the connections cheap, the limit moved. Twelve heavy writers join thousands of appends into one record, but here each append is its own, and a profile put about 8 µs of each on the sequencer's loop:
more than the 6.7 µs that 150,000 a second leave. Most of it was cache misses in the deduplication table, one after another.

| Change | Why |
|---|---|
| The writers of 32 records are read in short loops first | The processor then waits for their misses together |
| A writer has room for two answers, and its account is charged only when its size changes | An append touches three objects fewer |
| Heads are copied out as a batch is sent, and answers are varints | The batch is still in the cache, and reflection cost more than deciding did |
| What commits during a checkpoint is applied a batch at a time | It was applied all at once, after every handover |

`BenchmarkCrowd`, with cold caches on a busy machine, went from 2.6 and 3.2 µs an append to 1.4 and 1.6.
Go's map was then a seventh of the loop, so the table has an index of its own, whose slots can be read ahead too. In a quieter minute that took the same benchmark from 1.2 and 1.0 µs to 0.9 twice.

## TLS's buffers

`crypto/tls` keeps a buffer for each connection, which grows to a few times the largest record and never shrinks. To empty it would take `unsafe`, and a record layer of our own is no thing to write for the sake of a buffer.
So a client that has been quiet sends records of 2 KiB, several to a system call. With 15,000 TLS connections on one node and entries of 20 KB, one run each:

| Records | Live heap (MiB) | Between collections | Most resident (MiB) | Evicted |
|---|--:|--:|--:|--:|
| 16 KiB | 557 | 0.6 s | 872 | 0 |
| 2 KiB | 356 | 2.4 s | 883 | 0 |

## What is left

[The runs](../docs/performance.md#many-connections) miss the targets for latency. Five nodes and the load take 20 to 23 cores of 32, on a host that took away up to ten more.

- **The kernel.** To send one answer takes about 25 µs on loopback, and sockets are about half of the CPU at both ends. The load generator takes nearly as many cores as the nodes. It was itself late by 1.2 ms at p99 in the best run, whose p99 was 32.
- **Collections.** A sequencer allocates about 400 MB a second, and marks for 20 ms about every 0.7 s. That alone is more than 1% of the time. Each parked line lets the heap grow by 32 KiB, as its stack used to. The buffers of the mesh and of batches are not pooled.
- **TLS with 60,000 tokens is not carried on this machine.** The nodes took 19 cores, 15% of them to collect. Their heaps had 220 to 350 MiB live and little room beyond that under the memory limit. Handshakes were in the profile, so clients were reconnecting.
- **A slow spell may feed itself.** In the contended runs latency stayed at seconds while the sequencer's loop was 46% busy. Beyond 60 ms each waiting request draws heartbeats, which cost as much as answers, and clients begin to hedge. For a mass reconnection the hedges were shown to do that (see below). Elsewhere it is a guess.
- **A swap** has nothing in its pause that was seen to grow with the table: the replay took 0.1 ms. The pause is the drain, which is one commit under that load, and the begin. So a checkpoint that is written ahead, or as a delta, was not built.
- **A light load** of 3,000 appends and 2,000 tail checks a second costs as much as it did. A third of that is Go's scheduler, and the connections are a small part. Nearly every append is a batch of its own, with three fsyncs, and every tail check a round.

**Hedges had broken the mass reconnection.** 12,000 connections at 15,000/s were cut twice, on six cores of a busy machine, which takes 36,000 connections in all. One run each:

| | Connections opened | All back after, at worst |
|---|--:|--:|
| Before clients hedged (`dbd0287`) | 37,353 | 1.6 s |
| With hedges (`0aa7e8c`) | 117,437 | 9.3 s |
| A quiet writer that is reconnecting does not hedge | 39,368 | 1.7 s |

The price is paid at a second fault: a quiet writer that loses its connection and then meets a frozen node waits for its silence timeout, 1 to 1.5 s, where it waited 120 ms.

Two pollers with gaps of 0.8 ms were tried in place of four with 0.4, and eight threads for each load process in place of four. The host's noise was far larger than any difference, so the pollers' number and gap are reasoned and not tuned.
The named writers' run on `dbd0287` is one of those with two pollers.
