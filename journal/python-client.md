# The Python client

The problem: give Python the Go client's tokens, order and failover, both blocking and for asyncio, without writing that logic twice more.

- **One implementation, for asyncio.** The blocking client runs it on a thread. That costs a hop between threads for each call: in one run on a
  badly overloaded machine, one writer made 198,000 sends a second from asyncio and 3,200 from a thread. A thread that needs more puts many entries in one send.
  Writing the logic once more for threads was not tried.
- **Probes beside a call, not hedging.** The Go client asks a second node when a query is slow. Here queries and changes share one loop, which leaves a node
  when a probe goes unanswered. A node that is alive but cut off therefore costs a query two seconds instead of a tenth.
- **The watchdog counts ticks**, as in Go, so an event loop that a caller blocks is not taken for a frozen node. In that same run an append to a frozen node took 146 ms.
- **A tail check goes before a stream that has nothing in doubt.** The first version let the stream report a bad access token. Of 150 such appends, 51 came back
  as `Unknown` instead of `Unauthenticated`: a node that turns a stream away at once can fail its first write, gRPC then reports that instead, and the
  batch is in doubt from there on. With the check, all 150 are `Unauthenticated`.
- **It ignores `standby_endpoint`.** The hint only spares a hop for the backlog of a heavy writer that was on the sequencer's node. This client never moves there,
  and any other node holds its appends through the takeover just as well.
- **The stubs are committed**, so that pip needs no generator, and `make python` fails when they drift. The price is that users need a gRPC as new as the generator.

The fault test was checked against a planted mistake: a writer that takes a new identity after a failure makes it fail.
