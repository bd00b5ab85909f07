# Services that append now and then fill the deduplication table

Found by a model testing the clients, a stall. **Fixed.**

- **How it showed.** With no fault, 60,000 Go services each called `Log.Append` every 32 s. After 252,947 appends the log refused them all, for about seven minutes.
- **Cause.** [The fix of a leak](idle-logs-keep-writers.md) closed an idle shared writer, and the next one took a new name. The log keeps each name for ten minutes, so one client held up to 20 places.
  Two more paths did the same on a smaller scale. In all four languages, a writer that had been idle for half of the window took a new name with its new epoch, and so held two places. And in Go, Rust and Java each handle from `Only` had a writer of its own.
- **Fix.** A writer that renews its epoch in the same log keeps its name and its numbers. Nodes have always let a forgotten writer go on from a number that it also gives as settled.
  In Go, [a closed shared writer leaves its name to the next](../../client/shared.go). Handles that keep to the same log share a writer. At first `Only(0)` shared the plain handle's too, but the conformance suite showed that programs use it to get one apart. A client keeps 256 names for good, and any more until their window has passed, since the log is then free to drop them.
- **A case that keeping the name opened.** A restore from older disks can set a name's count back while its writer is idle. The first batch of the new epoch then gets `OUT_OF_SEQUENCE`, where a new name would have gone on. If that was its only attempt, the writer takes a new name.
- **Rejected.** To keep each name for half of the window leaves two places at periods of five to ten minutes. To keep all for good is the leak again, only slower.
- **Tests.** `TestAClientTakesOneNameHoweverSeldomItAppends`, at periods from a second to a day, and `expiry/one-name` in the conformance suite.
- **Cost.** In Go, about 200 bytes for each log that a client has appended to within the window. A batch's path is unchanged.
