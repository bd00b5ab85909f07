# A new name may start at any sequence number

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** `append --writer never-used --sequence 500` landed in a log that had forgotten some other writer. Sequences 0 to 499 then got `EXPIRED`. A model testing the first fix found that a forgotten name could still skip in that way.
- **Cause.** A writer that the table has forgotten may go on with its numbering. The table allowed that to every writer that it did not hold, although the fingerprints give each name's next number. The clients relied on it, since they pass over the number of a batch that was `EXPIRED`.
- **Fix.** A named writer chooses its number only if its principal's fingerprints have been given up. Otherwise it gets `OUT_OF_SEQUENCE`, with the number. A client that goes on after an expiry first uses up the numbers that it has passed over, with empty batches that fail their condition.
- **Rejected.** Giving those numbers to the next batches. A program that counts its sends would replay them under other tokens, and a late attempt of the old pipeline could land behind them.
- **Cost.** One call for each expired batch that had not landed. A client of 0.2.0 gets `OUT_OF_SEQUENCE` there, and needs a new writer. No table changes.
- **Tests.** `TestANameSkipsNoSequenceNumberWhileTheTableCanTellItsNext` in `internal/log/dedup`, and the conformance case `expiry/numbers`. The table's model had the same mistake, and now has the stricter rule.
