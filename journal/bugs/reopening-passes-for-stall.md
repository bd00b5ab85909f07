# One append to each of thousands of idle logs set off handovers

Found by a tester, a slowdown that fed itself. **Fixed.** Nothing was found lost.

- **How it showed.** With 10,000 logs and no fault, such a burst caused about 760 handovers on six cores, and 8,300 on four. After a kill, over a thousand seals failed because nodes that were up did "not answer".
- **Cause.** An idle log's files are closed, and a node reopened only four files at a time, since a recovery can take much memory. One node had 5,542 waiting.
  That wait passed for stalled loglets and lagging replicas, and the seals of the handovers joined the same queue.
- **Fix.** A file with at most 1 MiB to search has a queue of its own, from which 64 are reopened at a time. [Many logs](../many-logs.md#ten-thousand-logs) has the figures, and what remains.
- **Test.** `TestAnAppendToEachOfManyIdleLogsMovesNone`, in `test/sim`.
