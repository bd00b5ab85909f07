# The clients

- **Question.** How does one writer carry a million entries a second, and how does Python get the same guarantees?
- **Answer.** A writer joins what piles up under one token, and copies it once. Python has one implementation, for asyncio, which follows the same rules.
- **Status.** The batching stands. Both clients now keep a spare connection and [are told when to leave](spare-connection.md), so their sections on timeouts are history.
- **Commits.** The Go client is `9b5048e`, with its buffers in `da7fe71`, and the Python client `72b6253`. Hedging is `3fe00f0` and `f9b5e5b`. The spare is `e702cb7`, and `7bd2482` in Python.

## The Go client

The problem: one writer must carry a million entries a second, 60,000 writers must be cheap, and a frozen node must cost
its clients little more than a tenth of a second. Unless they say otherwise, the figures are from a 32-core machine that
ran other work too, against a server that answers at once and stores nothing, so they are the client's own limits.

### Throughput

- **One token for many Sends.** An unnamed writer joins whatever piled up while four requests were in flight into one
  batch, so the servers' work is per request. There is no linger timer: a lone append leaves at once.
- **Send copies, straight into the wire format.** Holding the caller's slices would put off that copy, but a caller whose
  `Append` timed out would be free to change bytes that a retry must repeat exactly. The copy is the only one that the client
  makes: gRPC gets a counted reference to it, on every attempt.
- **gRPC's write buffer**, one writer, 1 KiB entries, two runs each, in thousands a second:

  | Buffer | Answers at once | Answers after 2 ms |
  |---|---|---|
  | 128 KiB | 928, 944 | 794, 901 |
  | 256 KiB (chosen) | 1,050, 1,088 | 963, 1,012 |
  | 512 KiB | 1,052, 1,025 | 976, 1,046 |

  The first guess was 128 KiB. The limit is the one goroutine that writes a connection: it took 0.91 of a core, two thirds
  of that in `write`. Four connections carried 3,023,000 a second.

### Leaving a node

Hedging replaced the timeouts of this section, and [the spare](spare-connection.md) has replaced that.

- **The watchdog counts four ticks of 30 ms instead of reading the clock.** A pause of the client's own process is then one
  tick, however long it lasts. It does not run while nothing is owed, or while the caller's callbacks do.
- **The timeout doubles after every third timeout in a row**, not after each: two frozen nodes cost 120 ms apiece, and a slow
  network is still outwaited. It also follows how long a first sign of life has lately taken.
- **Queries are hedged; changes are not.** A hedged swap is two swaps, and a request left in a frozen node's socket takes
  effect whenever that node wakes. So a change goes only to a node that has just answered a probe, and probes beside it tell
  a slow swap from a frozen node.
- **A follower cannot tell an idle log from a node that is cut off**: both send empty responses. After two seconds of them
  it checks the tail, which any node may answer, and moves if the tail is ahead.
- **A heavy writer moves to the sequencer by resending.** Waiting for the old stream to drain is a pause, and carrying on from
  the next sequence number could overtake what the old gateway still holds. Duplicates are dropped anyway.

One run against five real nodes, on a badly overloaded machine, with 30 clients at 10,000 a second: the worst latency was 144 ms
when a gateway froze, and 99 ms when the sequencer's node was killed. Readers on a frozen node lagged by 1.06 s, which is their
timeout: they hear from an idle node only every 250 ms.

## A second reading of the router

The router of `e702cb7` was read by someone else, while porting it to Python. Each fault has a test that failed first, and was fixed in `400db73`.

| Fault | Fix |
|---|---|
| A client whose node was silent waited for ever if no other node was serving, as when a majority is lost. So the call that would mend the cluster reached nobody | In a search, any node that answers is better than a silent one |
| A search that came round to the active node left the spare there. The next loss of that node cost 2.5 s, where it should cost nothing | A router that settles drops such a spare |
| A spare that said that it was not serving was dialled again at once | It counts as having failed |

No case was found in which an unresolved append is reported as not appended.

A later reading found a hang that `f99102d` had brought. A node told its client to leave for others that the client could not reach, and then fell silent. The search tried only those others, and
attempts at the node itself waited for the search, so the client never came back. Silence now widens the search to every node.

**Waiting is not free while a log is stuck on nodes that are alive.** These are one client's new connections in 10 s, in virtual time just before `400db73`, with the spread that 60,000 clients are given:

| The caller | Connections | Why |
|---|--:|---|
| Checks the tail, and gives up every 0.5 s | 21 | To cancel a call is to hang up. A tail check has no keepalive, so the node also looks silent, and each move resets the backoff |
| Makes a new writer every 0.5 s | 23 | A new writer begins with a tail check |
| Waits for one append, which is always refused | 10 | An error ends the direct connection |

## The writer that hung after a failed send

In one run of `verify` at `c7c46f1` ([seed 51044](runs/promises-on-separate-machines.md#the-second-round)) a writer had a sender that counted as running, nothing in flight, and so no watchdog. `be87e7d` restarts a stream whose send has
failed once it owes nothing, but did not say how a request can fail and still be answered. The following comes from reading that build, and the run was not reproduced.

- **Its own stream cannot answer it.** On either transport, a send fails only before the whole request has been written, or after the call has ended.
- **Another stream could.** A heavy writer that moved to the sequencer's node sent its backlog on the new stream, and meanwhile took the answers from the old one (`8193293`). Those emptied the queue and stopped the watchdog, though the new stream had never been heard from.
- **Then nothing watched the new stream.** Only the sender started the watchdog again. If it had failed while the receiver heard nothing, every later append waited. `verify` can arrange that, since it holds back a node's answers and its resets.
  A sender that was still *blocked*, on a frozen node, would leave the same state, and `be87e7d` did not cover that.

`e702cb7` removed the second stream. A request now counts as in flight from before its send until the same stream answers it, and the watchdog runs all that time. Why that send failed, if it did, is still not known.

## The Python client

Its probes and its watchdog's ticks, below, went with the Go client's. It has the same router, but a heavy writer does not follow the sequencer.
Its tests run in virtual time, on an event loop whose clock jumps. Through a pause of 5 s, none of 300 clients whose callers gave up every 0.5 s made more than three connections.

The problem: give Python the Go client's tokens, order and failover, both blocking and for asyncio, without writing that logic twice more.

- **One implementation, for asyncio.** The blocking client runs it on a thread. That costs a hop between threads for each call: in one run on a
  badly overloaded machine, one writer made 198,000 sends a second from asyncio and 3,200 from a thread.
  Writing the logic once more for threads was not tried. Later, `send` stopped waiting for the hop: it leaves the batch in an inbox, and the queue answers its `concurrent.futures.Future` directly.
  In three alternating runs on a busy machine, with entries of 100 B, a thread went from 830 to 2,500 sends a second (285 to 416 µs of CPU each) to 11,000 to 27,000 (33 to 41 µs).
  That is 0.24 to 0.35 of asyncio's rate, and short of the half that was wanted. The rest was the future itself, with its condition and three queues. It is now built when somebody first looks into it.
  On a busy machine that alone raised the ratio from 0.27 to between 0.44 and 0.61, and a send that no longer asks whether the loop's thread is alive has 0.55 to 0.70 (11 µs against 7). A caller that adds a callback to every future still pays for each.
  Nothing else was changed: lone appends had 0.65 to 1.0 of asyncio's rate, reads 0.8 or more, and pipelined sends of 64 KiB 0.9 to 1.0.
- **Probes beside a call, not hedging.** The Go client asks a second node when a query is slow. Here queries and changes share one loop, which leaves a node
  when a probe goes unanswered. A node that is alive but cut off therefore costs a query two seconds instead of a tenth.
- **The watchdog counts ticks**, as in Go, so an event loop that a caller blocks is not taken for a frozen node. In that same run an append to a frozen node took 146 ms.
- **A tail check goes before a stream that has nothing unresolved.** The first version let the stream report a bad access token. Of 150 such appends, 51 came back
  as `Unknown` instead of `Unauthenticated`: a node that turns a stream away at once can fail its first write, gRPC then reports that instead, and the
  batch is unresolved from there on. With the check, all 150 are `Unauthenticated`.
- **It ignores `standby_endpoint`.** The hint only spares a hop for the backlog of a heavy writer that was on the sequencer's node. This client never moves there,
  and any other node holds its appends through the takeover just as well.
- **The stubs are committed**, so that pip needs no generator, and `make python` fails when they drift. The price is that users need a gRPC as new as the generator.

The fault test was checked against a planted mistake: a writer that takes a new identity after a failure makes it fail.
