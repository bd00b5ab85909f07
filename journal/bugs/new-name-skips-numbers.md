# A new name may start at any sequence number

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** `append --writer never-used --sequence 500` landed in a log that had forgotten some other writer. Sequences 0 to 499 then got `EXPIRED`. A model testing the first fix found that a forgotten name could still skip in that way.
- **Cause.** A writer that the table has forgotten may go on with its numbering. The table allowed that to every writer that it did not hold, although the fingerprints give each name's next number. The clients relied on it, since they pass over the number of a batch that was `EXPIRED`.
- **Fix.** A named writer chooses its number only if its principal's fingerprints have been given up. Otherwise it gets `OUT_OF_SEQUENCE`, with the number. A client that goes on after an expiry first uses up the expired numbers, with empty batches that fail their condition.
  A sequencer also [remembers which numbers it has answered with `EXPIRED`](../../internal/log/dedup/expired.go), and lets the name go on after just those, as programs that use HTTP and clients of 0.2.0 do.
- **What failed.** `5ffeabb6` lacked that memory, so those programs got `OUT_OF_SEQUENCE` after every `EXPIRED`. `b1339637` then left the check to the clients, and a model testing it skipped numbers again over HTTP.
- **Rejected.** Giving those numbers to the next batches. A program that counts its sends would replay them under other tokens, and a late attempt of the old pipeline could land behind them.
- **Cost.** One call for each expired batch that had not landed. Over HTTP or in a client of 0.2.0, a writer gets `OUT_OF_SEQUENCE` if the log has changed segments or gone dormant since its `EXPIRED`, and must go on from the number in that error.
- **Tests.** `numbering_test.go` in `internal/log/dedup`, and the conformance case `expiry/numbers`.
