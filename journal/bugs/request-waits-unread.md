# Under an overload, a stream's request is neither answered nor refused for 20 s or more

REC9, a broken promise. **Partly fixed.**

- **How it showed.** The recorder's `overload`, seed 2: a stream's only request waited 13.7 and 19.9 s. Keepalives did come.
- **Cause.** A stream could queue for 30 s while others of its log were answered, and then queue again if it could not use its turn.
- **Fix.** A request is refused once it has queued for 6 s in all. Refusing after one [tripled the connections](../queued-streams.md) of 60,000 clients, whose turns took about three to come after a blackout.
  And a node admits no more of a slow log than one and a half of its gateway's windows, which are [bounded in time](overload-collapse.md). It used to admit 6 MiB, which took 6 s more on slow links and could no longer be refused.
- **Second fix.** The clients sent a refused request again, with all that their writer had gathered, and it queued from the back. So a caller could wait for as long as the overload lasted.
  Now writers [take turns](../taking-turns.md), and keep their places. `overload_test.go`, in `internal/flow/credit`, has the tests.
  Since then a writer with tokens is [not refused at all](../waiting.md) while its log advances, and so needs no place kept.
- **Still open.** The recorder's `overload` still reports G20 in two runs of four, with waits of 11 and 12 s in place of 50. A round of turns takes about 4 s there, and a swap to another node [costs seconds](../rolls-under-overload.md) besides.
  Clients of `110b5a70` keep their places, but send their whole backlogs. So did the Rust client, which now takes turns: `a_light_writer_takes_turns_at_a_crowded_node`.
  Three later runs, on four cores, had longest waits of under 10, 10.3 and 11.3 s. There was no time to trace them, or to give each gateway a share by its number of writers.
- **Tests.** `TestAStreamWaitsForAsLongAsItsQueueMoves`, `TestARequestThatCostsFarMoreThanItsSizeDoesNotWaitAsLongAgain` and `TestALogHasAsMuchCreditAsItsLimitSaysNow`, in `internal/flow/credit`.
  `TestAWriterThatRetriesHasAnAnswerWithinSecondsInADeepOverload` is marked. No order of [credit](../credit.md) can pass it, since its requests take the link 25 s. Only clients that send less at a time can.
- **Attack.** Two small overloads, side by side with the earlier build, carried 52 to 55 appends a second against 31 to 33, though that one had false failovers. Each byte was sent up to 3.6 times.
  The recorder's `overload` still saw 1 or 2 of 150 single requests wait 12 to 13 s, where it had seen 22. Those had been admitted, and waited in the gateway.
- **Cost.** A refusal ends the stream, so in a deep overload each writer connects and sends its backlog again every few seconds. The `overload` benchmark was run with 6,000 clients on four shared cores, once for each figure.
  With entries of 1 KB nothing changed: 33,700 and 32,900 appends a second, with 0 and 2 new connections. With 16 KB, 124 new connections became 13,311, and 4,800 a second became 3,300.
  Other work took most of the cores during that last run, so it does not show how much of that is the limit's. It has not been run with 60,000 clients.
