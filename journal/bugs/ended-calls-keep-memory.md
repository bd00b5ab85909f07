# A greedy client's ended calls keep their memory, so a node closes every connection

Found by the suite, an overrun of memory. **Open.**

- **How it shows.** One client opens very many gRPC calls with deadlines. Then one sends large messages behind responses that it never takes. The node closes that connection, but its 270 MB stay in use for seconds.
  After three such connections the node closes all, modest ones too. Once it reached 1,034 MiB with `--memory 1GiB`. It showed in a run of CI, in 1 of 24 repeats, and in 1 of 18 with the hogs in the order of those two.
- **Cause, inferred from two heap profiles.** The memory is gRPC's buffers of received frames, though the calls' handlers have returned. Thousands of gRPC's deadline timers are still on the heap too.
  Such a timer refers to its stream, and Go drops stopped timers only once they are a quarter of a processor's. gRPC also never stops the timer of a call that a tap handle refuses, which would keep that share low. The path from a timer to a buffer was not traced.
- **A wrong guess.** That the closed connection's reader [was waiting for the guard](closed-reader-waits-for-guard.md). That was a bug too, and the failure outlived its fix.
- **To try.** Have gRPC empty a stream's buffer when it ends, or refuse calls elsewhere than in the tap handle. There was no time for either.
- **Tests.** `TestAModestClientKeepsItsConnectionWithTheShippedHeap` and `TestANodeStaysUnderAGigabyteWhateverItsClientsDo` are marked. `TestAModestClientKeepsItsConnectionBesideHogsWithoutDeadlines` has the same hogs and bounds, and must pass.
