# A modest client loses its connection along with the greedy ones

Found later, a broken promise. **Fixed.**

- **How it showed.** With the heap policy that ships, 48 connections each opened 4,000 streams that sent nothing. In 2 runs of 25 the node closed a follower's connection too.
- **Cause.** The guard closes every connection when memory is critical and no estimate explains it. gRPC went on starting the calls that a closed connection had left in its read
  buffer, thousands of them, and those were in no estimate and waited for nobody: 58,000 goroutines ran where 24,000 calls were counted. And a collection counts as live all that is made while it runs.
- **Fix.** The calls of a closed connection are refused. Before it closes everyone, the guard runs a collection of its own, during which clients can take little, and goes by that.
  In that flood the most that was live fell from 60 to 78% of the limit (4 runs) to 48 to 66% (13 runs). Critical is 90%.
- **Tests.** `TestTheCallsThatAClosedConnectionHadSentAreRefused`, in `internal/serve/overload`. `TestAModestClientKeepsItsConnectionWithTheShippedHeap`, in `test/e2e`.
- **Cost.** A node with over 90% of its limit live takes few new calls for the length of one collection.
- **It came back**, once in a fresh clone's suite on an idle machine. Ten runs with the guard's figures printed did not fail, but one came close: 85% was live while the estimates explained 19%, and only two connections were open.
  One greedy client had been closed twice in 350 ms and had reconnected. Its old connections' buffers were still counted, and gRPC's pool keeps those through one collection, so the guard's own collection could not be trusted either.
  The guard then went straight to closing everyone, because the estimates did not cover the excess. That this caused the failure is inferred from those figures.
- **Second fix.** Closing everyone is now truly last. The guard collects twice, closes only the connections that hold more than an ordinary one, gives their calls 250 ms to end, and measures again.
  `TestAModestConnectionStaysIfClosingAGreedyOneFreesMoreThanWasEstimated`, in `internal/serve/overload`.
