# A greedy client's ended calls keep their memory, so a node closes every connection

Found by the suite, an overrun of memory. **Fixed.**

- **How it showed.** One client opens very many gRPC calls with deadlines. Then one sends large messages behind responses that it never takes. The node closes that connection, but its 270 MB stay in use for seconds.
  After three such connections the node closes all, modest ones too. Once it reached 1,034 MiB with `--memory 1GiB`. It showed in a run of CI, in 1 of 24 repeats, and in 1 of 18 with the hogs in the order of those two.
- **Cause.** The memory is gRPC's buffers of received frames, though the calls' handlers have returned. A call's deadline timer refers to the call and its connection, and Go keeps a stopped timer, with its function, until a quarter of a processor's are stopped.
  gRPC 1.85 also never stopped the timer of a call that a tap handle refuses. Those kept that share low, and were a leak of their own, until a deadline that the caller chose.
  Heap profiles first suggested this. To confirm it, a bare server beside 3,000 running timers was sent 200 MB in 100 calls that it did not read. After the connection had closed, and two collections, 205 MB were live in each of ten runs. With the fix, 3 MB were.
- **Fix.** gRPC 1.86 ends a call that is refused. And gRPC is given [timers that let go of their functions as they stop](../../internal/serve/overload/deadlines.go).
- **Cost.** Three small allocations for each gRPC call with a deadline. The timers go in through `go:linkname`, to a variable that gRPC has for its tests. With a gRPC that lacks it, a node runs without this fix, and the test fails.
- **A wrong guess.** That the closed connection's reader [was waiting for the guard](closed-reader-waits-for-guard.md). That was a bug too, and the failure outlived its fix.
- **Rejected.** To empty a stream's buffer as it ends: gRPC reads nothing once the call's context is done. To refuse calls in an interceptor: a stranger's request would be read first.
- **Tests.** `deadlines_test.go`, in `internal/serve/overload`. Its first form waited for the runtime to keep a timer, and passed without the fix, since any timer that is reset purges the stopped ones. It now keeps them itself.
  `TestAModestClientKeepsItsConnectionWithTheShippedHeap` and `TestANodeStaysUnderAGigabyteWhateverItsClientsDo` have lost their marks.
