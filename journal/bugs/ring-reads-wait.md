# In a ring of cuts, a read that needs the tail waits for up to 18 s

REC4, an outage. **Fixed.**

- **How it showed.** The recorder's `rings`, seed 2: a read with `Last`, with `Since` or up to the tail got nothing for 10.7 and 18.4 s, while the log answered other clients.
- **Cause.** A read has no heartbeat before its first response, so a node that had lost only the sequencer never told its client to leave. The client moved on timeouts that doubled. A tail check already failed there after a second, but a read made its own, which did not.
- **Fix.** A read that has not begun after a second fails there too, whatever it waits for, by gRPC, the direct transport and HTTP.
- **Tests.** `TestAReadIsNotKeptAtANodeThatHasLostOnlyTheSequencer`, in `test/e2e`.
- **Cost.** A caller that knows only that node gets a retryable `UNKNOWN` after a second, where it waited.
- **Attack.** Traced for false alarms. A read fails so only while other nodes hear a sequencer that this one has lost, and the error is retryable.
