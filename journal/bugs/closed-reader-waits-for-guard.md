# A node that is short of memory closes a modest client's connection too

Found by the suite, a stall. **Fixed.**

- **How it showed.** `TestAModestClientKeepsItsConnectionWithTheShippedHeap` failed in a run of CI, and its twin had once before. The node closed one greedy connection, found no memory freed half a second later, and closed all.
- **Cause.** Readers wait for the guard once they have taken 48 MiB. gRPC frees a closed connection's streams only when its reader notices, and that was waiting for the guard, which was waiting for the memory.
  The run's log fits this, and a unit test reproduces it. No stack was taken in the run itself.
- **Fix.** After closing the greedy connections, the guard lets the readers take 8 MiB more.
- **Test.** `TestAModestConnectionStaysIfAGreedyOneIsClosedWhileItWaitsForMemory`.
