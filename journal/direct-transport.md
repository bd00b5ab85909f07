# The direct transport

- **Question.** How can a node serve 12,000 connections that each append a few times a second?
- **Answer.** The busiest calls skip HTTP/2, and each has a connection to itself, which the code calls a *line*. A few epoll loops serve all the append streams, without a goroutine for each.
- **Status.** It stands. The heartbeats, hedges, small TLS records and limit of 1 GiB that this page mentions have gone, in `e702cb7` and `d5d5b90`. [The specification](../docs/direct-transport.md) is current.
- **Commits.** One call to a connection is `e0d56c6`, and `ab15cdc` was measured both ways. A goroutine for each stream is in `083d2c1`, and the pollers came with `5b927ca`.

## One call to a connection

**The problem.** On these machines a switch of threads costs 30 µs or more, and a profile of a node is a third scheduler. grpc-go has a reader and a writer goroutine
for each connection, beside those of the caller, so a message changes goroutines twice on its way out and back, at each end. With 60,000 connections a node also had five goroutines
for each, and scanning their stacks was most of a collection.

| Option | |
|---|---|
| Tune grpc-go | Done before: windows, buffers and codecs. The goroutines are its design |
| An HTTP/2 of our own | Still gRPC on the wire, but flow control, HPACK and multiplexing are what need the goroutines |
| DRPC | The same idea as the one chosen, and a library. It keeps a reader goroutine for each connection, and has its own generated code and guards. Not tried |
| An event loop with no goroutine for a connection | The cheapest, but a second copy of the append stream, and awkward under TLS. Not tried |
| **One call to a connection** | The caller and the handler use the socket. TCP does the flow control, and to cancel is to hang up |

A line implements gRPC's own stream interfaces, on gRPC's port and after its handshake. So the generated stubs, the handlers, the codecs and the access gate are
shared, and a line is under 800 lines of framing. The API is still gRPC: every other language uses that, and so does the Go client beyond eight calls at once to one node, when a
shared connection batches better. The design had clients speak only gRPC, and this departs from it.

**With few clients the gain is small**, and within the spread of three runs. Both were measured: at peak the nodes used 2.1 to 2.2 cores
against 2.3, and at 1,000/s the median was 0.76 to 1.08 ms against 0.90 to 1.19. Lines were kept for many connections. With gRPC, 60,000 connections at 150,000/s had collapsed in every run.
With lines, and the other changes in [many connections](many-connections.md), that rate is carried. On one build, `ab15cdc`, a run by line had a p99 of 57 ms, another
26 ms but an incomplete check, and the run by gRPC left at least three of its five load processes with some 200,000 appends unanswered.

**What HTTP/2 had done unasked.** It takes memory as a message's bytes arrive, where a line took up to 4.25 MiB on a header's word. A line now has a credit, of 16 KiB and
all that it has carried, and a message beyond that is read in doubling steps. So only a line's first large messages are copied, where a fixed threshold would have copied them all
or left the hole open. (The first try grew by 16 KiB a step, and the test of a flooded node timed out.) HTTP/2 also pings. Go's TCP keepalive does that for an idle line, but not for a reader, to whom heartbeats are always on their way. A line's socket now gives up
when its caller has taken nothing for a minute. TCP cannot tell that from a reader that has stopped with its buffers full, whose client then carries on from where it was.

**Wrong guesses.**

- That gRPC was most of a light append's latency. The first line took 1.23 ms to 1.19. A trace of system calls showed 0.3 ms in the disk, where three copies queue, and
  about 0.08 for each hop, two of them because only a writer of many *bytes* moved to the sequencer's node. One with many *answers* now moves too.
- That gRPC's deadline for a handshake would cover a caller who sends half a preface. gRPC clears it as it lets go of the connection, and the test of the endpoints caught that.
- That one core for a node would save the wake-ups. It used as much CPU, at 1,000/s and at peak.

## Append streams without goroutines

What does a node spend on 12,000 connections that each append a few times a second, and how much of that can a design avoid? A few epoll loops serve every append stream of the direct transport, and were [later rebuilt](owned-sockets.md). A stream has a goroutine only while one of its requests must wait.

### The problem

[With a goroutine for each connection](many-connections.md), 150,000 appends a second only just fitted on one machine, and the heap was allowed to grow by ten times the stacks so that
collections were rare. The [memory limit](overload.md) then took that room away, and its guard asked every socket for its backlog. The case had become [slower than before](successor.md).

### Options

| Option | Result |
|---|---|
| Raise the memory limit, and make the guard cheaper | Not tried. It gives back the old latency at best, which missed the target, and a node must stay under a gigabyte |
| Start a goroutine whenever a socket is readable | Not tried. It saves the stacks, but keeps a wake-up for each message, and hands appends to the loop one at a time |
| A library such as gnet or netpoll | Not tried. They bring their own listeners, and this port's handshake and TLS are shared with gRPC |
| **A few pollers, and a goroutine only to wait** | Chosen |

The call begins as before, in a goroutine, behind the access gate. After the first request the handler *parks* the line: the socket leaves Go's poller for an epoll set, and the call's contexts, headers and buffer are dropped.
A poller reads every socket that is ready, and posts the round's appends to the loop at once. A second goroutine writes the answers. A request that needs a lookup, a writer or room in a budget pauses its line, and gets a goroutine
that runs the same code as a gRPC stream does. So there is one append stream with two drivers, and not the second copy that [was feared](#one-call-to-a-connection).

TLS needed no code of its own. `crypto/tls` goes on after a temporary error from a read, and the socket beneath it keeps what a write could not send.

A poller with thousands of lines starts its rounds up to 0.4 ms apart. Go's timers are too coarse for that, and its poller would wake a thread for each message meanwhile, so the set lies behind a second epoll instance that is shut while the poller sleeps.

### Measurements

Five nodes and five load processes shared one 32-core machine, whose host was contended. One run each, of the case `crowd`: 60,000 connections at 150,000/s.

| | Before (`083d2c1`) | Parked |
|---|--:|--:|
| Latency: p50; p99 (ms) | 1,775; 4,633 | 43; 171 |
| The nodes' cores | 17.2 | 12.2 |
| Resident memory that the load added, for each connection (KiB) | 43 | 12 |

### The sequencer's loop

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

### TLS's buffers

`crypto/tls` keeps a buffer for each connection, which grows to a few times the largest record and never shrinks. To empty it would take `unsafe`, and a record layer of our own is no thing to write for the sake of a buffer.
So a client that has been quiet sends records of 2 KiB, several to a system call. With 15,000 TLS connections on one node and entries of 20 KB, one run each:

| Records | Live heap (MiB) | Between collections | Most resident (MiB) | Evicted |
|---|--:|--:|--:|--:|
| 16 KiB | 557 | 0.6 s | 872 | 0 |
| 2 KiB | 356 | 2.4 s | 883 | 0 |

### What is left

[The runs](many-connections.md#the-headline-benchmark) miss the targets for latency. Five nodes and the load take 20 to 23 cores of 32, on a host that took away up to ten more.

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
