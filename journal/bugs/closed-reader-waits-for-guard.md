# A node that is short of memory closes a modest client's connection too

Found by reading, a stall. **Fixed.**

- **How it showed.** By reading, while [another failure](ended-calls-keep-memory.md) was being traced. A unit test reproduces it. It has not been seen on real processes.
- **Cause.** Readers wait for the guard once they have taken 48 MiB. gRPC frees a closed connection's streams only when its reader notices, and that was waiting for the guard. The guard then found no memory freed, and closed every connection.
- **Fix.** After closing the greedy connections, the guard lets the readers take 8 MiB more.
- **Test.** `TestAModestConnectionStaysIfAGreedyOneIsClosedWhileItWaitsForMemory`.
