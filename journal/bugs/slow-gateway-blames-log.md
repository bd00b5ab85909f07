# `status` says that a log cannot keep up when only one node is slow

Found by the recorder, a wrong status. **Open.**

- **How it shows.** [In `limping`, seed 1612](../runs/promises-of-0.2.0.md), `status` said so for 2.4 s while one node limped and clients waited 53 ms at most. Its advice, to send less or swap the log, would not have helped.
- **Cause.** [A log counts as overloaded](../../internal/log/gateway/load.go) if appends queue at any one gateway. That is enough in the simulator. The recorded run was not traced.
- **Not tried.** No fix has been tried yet. Try naming the gateway instead if the sequencer has no queue and other gateways are answered promptly.
- **Test.** `TestStatusDoesNotBlameALogForOneSlowGateway`, in `test/sim`, which is marked.
