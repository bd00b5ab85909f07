# Rounds and credit

- **Question.** How should a node take in appends from 7,000 connections, and decide which of them wait?
- **Answer.** A poller parses a round of requests into pooled buffers, and posts it to the loop. There one ledger deals the gateway's window out to the streams. Answers go back in rounds too.
- **Status.** It stands. Its figures are from a busy machine, at a fiftieth of the peak.
- **Commits.** `672e395e` has the change, and its parent has the old budget, turns and pace. `7d3ed15c` reuses a submission's memory.

## The problem

Requests, answers and the gateway took 37 µs of an append at the peak, where a bare program takes 22.5 with its sockets and TLS. Each request cost a protobuf object or three, two closures, two resets of a timer and several locks.

Five flow controls stood between the socket and the gateway's window: a budget, turns, a pace, overtaking with its quantum, and an intake. The pace limited the budget, the intake limited the pace, and overtaking bypassed both.
[Each had its reason](queued-streams.md), but all ran on goroutines and real clocks, so the simulator had never seen one.

## Credit

The pace held what was answered in 200 ms, and the intake one and a half windows. But a window already had a bound of the first kind, with other settings. So the gateway's window now opens to 6 MiB, or to what is answered in 200 ms,
and a log's credit is one and a half windows. Nothing else estimates a rate. A turn and its quantum became a ticket: a place in the queue that is good for 64 KiB.

| Option | Result |
|---|---|
| The sequencer sends each gateway a grant with its answers | Not built. It cannot see a gateway's slow link, which the window must allow for anyway, and nodes of `110b5a70` send none. The sequencer serves the gateways in turn, so the rate of its answers is already each one's share |
| Each stream holds standing credit, which its poller spends without asking | Not built. After a pause 60,000 streams would spend theirs at once, so it could be only a few KiB each, which small requests get anyway |
| Fair queueing by bytes, with no rule for small requests | Not built. It shares the rate equally, so every writer catches up last, and callers that time out meanwhile add to the load |
| Refuse a stream as soon as its wait is likely to be long | Not built. A refusal ends the stream, and refusing after a second [tripled the connections](queued-streams.md#a-backlog-that-did-not-drain). A single append has no such cost, and is refused at once while the queue stands |
| Refuse a request and keep its stream open | Not built. The requests behind it would be out of sequence or, without tokens, would land out of order. And the node would have to read what it refuses |
| **The loop decides, and pollers read ahead by up to 8 MiB for the whole node** | Chosen. A calm node never waits for the loop. Beyond that amount a large request stays in its socket until it has credit |

The ledger's clock advances only with its sweeps, so a node that was frozen refuses nobody for that. The old budget used timers, which all fired as it woke.

## Buffers

Each request has a pooled buffer of its own, and a large one stays in the buffer that it was read into. One buffer for a whole round would save two operations on the pool.
But one request of a stuck log would then keep a round of other logs' requests in memory, and the credit would no longer bound it.

A pooled request may be serving another append by the time a late answer comes from an earlier sequencer. So a submission knows its requests by their numbers in the outbox, and not by pointers.
The simulator's writers take credit, and have their buffers poisoned at the answer.

A submission has the same bytes as before. A format with one blob would save the sequencer 24 bytes of garbage an append, and cost a copy and a second path during upgrades. It was not built.

## Measurement

Five nodes shared four busy cores with 1,200 TLS clients, at 3,000 appends a second, for one run each. The figures are the samples beneath the streams, the outbox and both ends of a submission, without sockets, TLS and the mesh.

| For an append | Before (`768c64a3`) | After |
|---|--:|--:|
| Bytes allocated | 2,900 | About 70, from four samples |
| CPU, µs | 50 | 28 |

At that rate a submission has one or two appends, so its own cost weighs far more than at the peak. About a sixth of the old figures was the call to the sequencer, which [other work](mesh-cost.md) made cheaper meanwhile.
The rounds and the credit were one change, and were not measured apart.

One run of the `overload` benchmark had 6,000 clients, and five nodes on one core of that machine. It offered 23,600 appends a second for 24 s, and 19,400 were served. The best rate that it had found beforehand was 11,800,
with smaller requests and perhaps more of the machine's noise. No client connected again, the worst latency was 5.3 s, and the backlog went in 3.2 s.

## What credit did not cure

We expected three known issues to end with it, and none did.

- [Floods of the largest entries](bugs/overload-collapse.md) still caused eight handovers. The causes were in the sequencer's window and the loglet.
- [A backlog beside followers](bugs/backlog-drains-slowly.md) was still there after 30 s. It went once batches were pushed to the followers.
- [A caller in a deep overload](bugs/request-waits-unread.md) still waits, since no order of turns makes its requests smaller.
