# A node's logic runs on one loop, as callbacks and coroutines

- **Question.** How can a seeded simulator drive the code that ships, with its retries and timeouts?
- **Answer.** All of a node's logic runs on one loop, with coroutines for work of several steps.
- **Status.** It stands. The handover has since become [a state machine](../docs/handover.md) on the same loop.
- **Commits.** `bb6da3c` has the loop, and `f8de9d8` the simulator that drives it. The other options were not built.

**The problem.** The handover's bugs live in interleavings, so a seeded simulator has to drive the code that ships. Usually
only a pure core can be driven, and the goroutines around it (retries, timeouts, who cancels whom) go untested. In this
design most of the handover *is* that wiring.

**Options.** None was built twice; this was decided by reading, before there was anything to measure.

| Option | For | Against |
|---|---|---|
| Goroutines around pure state machines | Ordinary Go | The simulator would need its own copy of the wiring |
| Goroutines under `testing/synctest` | A fake clock for free | The order of goroutines is not seeded, so a failure does not replay |
| Message-driven state machines throughout | Replays exactly | The handover becomes a state for each wait, and cannot be read top to bottom |
| **One loop, with coroutines for work of several steps** | Replays exactly, and `handOver` is one function | A small runtime of our own; a loglet must not block |

Go's `iter.Pull` gives coroutines that only run when resumed, which is what made the last row possible. The decisions that
can be pure still are: `tally.decide`, `writers.Draft`, `chain`, and `rank`.

**Cancellation unwinds** a task where it waits, instead of returning an error from every wait. A handover whose segment has
been replaced simply stops, and its deferred calls tidy up. The price is a rule for whoever writes a task: any wait may be its last.

**The loop has no goroutine.** Whoever posts to an idle loop runs it. An append crosses the loop four times, and each would
otherwise wake a thread.

**The risk** is that one core bounds a node. The loop touches an entry's bytes to build a batch and to check one; decoding,
digests, socket writes and disk writes happen off it.
