# `status` says that a log cannot keep up when only one node is slow

Found by the recorder, a wrong status. **Fixed.**

- **How it shows.** [In `limping`, seed 1612](../runs/promises-of-0.2.0.md), `status` said so for 2.4 s while one node limped and clients waited 53 ms at most. Its advice, to send less or swap the log, would not have helped.
- **Cause.** [A log counts as overloaded](../../internal/log/gateway/load.go) if appends queue at any one gateway. That is enough in the simulator. The recorded run was not traced.
- **Fix.** If another gateway's appends are answered promptly, the finding names the gateways at which they queue, and says to check their links first.
- **Test.** `TestStatusDoesNotBlameALogForOneSlowGateway`, in `test/sim`.
