# A new name may start at any sequence number

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** `append --writer never-used --sequence 500` landed in a log that had forgotten some other writer. Sequences 0 to 499 then got `EXPIRED`.
- **Cause.** A writer that the table has forgotten may go on with its numbering. The table allowed that to every writer that it did not hold, although the fingerprints give each name's next number.
- **Fix.** A named writer chooses its number only if its principal's fingerprints have been given up. Otherwise it gets `OUT_OF_SEQUENCE`, with the number.
- **Cost.** None. Only the sequencer decides this, so no table changes.
- **Tests.** `TestANameSkipsNoSequenceNumberWhileTheTableCanTellItsNext` in `internal/log/dedup`. The model there had the same mistake, and now has the stricter rule.
