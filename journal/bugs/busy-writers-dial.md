# Busy writers that could not reach the sequencer held up every other call of their client

CLT2, a hang. **Fixed.**

- **How it showed.** A Go client with five heavy writers could not reach the sequencer's node. Reads of any log got no answer for 40 s at a time, and its appends stopped too.
- **Cause.** Each heavy writer dials the sequencer's node by choice. Those attempts shared the client's one slot with the ones that calls were waiting for, and their timeouts grew with
  the time spent queueing. A writer whose stream ended also waited for a connection of its own.
- **Fix.** Such attempts have a slot of their own, and their timeouts do not grow with the queue. A heavy writer that has no connection uses the client's. Python has no such writers.
- **Tests.** `TestBusyWritersThatCannotReachTheSequencerHoldUpNoOtherCall`, in `test/e2e`.
- **Cost.** A client with heavy writers may have two connection attempts under way.
