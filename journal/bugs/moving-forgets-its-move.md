# Go's `Moving` says that a superseded move is done

Found by two models, one testing the clients and one checking a record of requests, a wrong answer. **Fixed.**

- **How it showed.** A program called `Log("orders").Archive`, and later `Log("orders").Moving`. An operator's migration had taken the archiving's place, and `Moving` said that it was done, with nothing archived.
- **Cause.** [The fix of a leak](idle-logs-keep-writers.md) made the client hold its handles weakly, and the move was still in the handle. After a garbage collection the next handle had begun no move, and reported on the log's last.
- **Fix.** [The client keeps the last move of each name](../../client/moves.go), as it keeps its terms. What is left in a handle only paces calls. The other clients have no `Moving`, and their terms [moved to the client](clients-keep-every-log.md) before they let go of any handle.
- **Test.** `TestAMoveOutlivesAHandleThatNobodyHolds`, in `test/e2e`.
- **Cost.** About 150 bytes for good, for each name whose log the client has moved. `Moving` may be called at any later time, so they cannot be dropped.
