# The Go client

The problem: one writer must carry a million entries a second, 60,000 writers must be cheap, and a frozen node must cost
its clients little more than a tenth of a second. Unless they say otherwise, the figures are from a 32-core machine that
ran other work too, against a server that answers at once and stores nothing, so they are the client's own limits.

## Throughput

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

## Leaving a node

[Hedging](hedging.md) has since replaced the timeouts of this section.

- **The watchdog counts four ticks of 30 ms instead of reading the clock.** A pause of the client's own process is then one
  tick, however long it lasts. It does not run while nothing is owed, or while the caller's callbacks do.
- **Patience doubles after every third timeout in a row**, not after each: two frozen nodes cost 120 ms apiece, and a slow
  network is still outwaited. It also follows how long a first sign of life has lately taken.
- **Queries are hedged; changes are not.** A hedged swap is two swaps, and a request left in a frozen node's socket takes
  effect whenever that node wakes. So a change goes only to a node that has just answered a probe, and probes beside it tell
  a slow swap from a frozen node.
- **A follower cannot tell an idle log from a node that is cut off**: both send empty responses. After two seconds of them
  it checks the tail, which any node may answer, and moves if the tail is ahead.
- **A heavy writer moves to the sequencer by resending.** Waiting for the old stream to drain is a pause, and carrying on from
  the next sequence number could overtake what the old gateway still holds. Duplicates are dropped anyway.

One run against five real nodes, on a badly overloaded machine, with 30 clients at 10,000 a second: the worst wait was 144 ms
when a gateway froze, and 99 ms when the sequencer's node was killed. Readers on a frozen node lagged by 1.06 s, which is their
patience: they hear from an idle node only every 250 ms.
