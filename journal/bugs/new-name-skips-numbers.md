# A new name may start at any sequence number

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** `append --writer never-used --sequence 500` landed in a log that had forgotten some other writer. Sequences 0 to 499 then got `EXPIRED`.
- **Cause.** A writer that the table has forgotten may go on with its numbering. The table allowed that to every writer that it did not hold, although the fingerprints show which names are new.
- **Fix.** A named writer chooses its number only if it has a fingerprint, or its principal's have been given up. Any other gets `OUT_OF_SEQUENCE` unless it starts at 0.
- **Tried.** Holding a forgotten name to the number in its fingerprint. The clients pass over the number of a batch that was `EXPIRED`, so their writers could not go on. A forgotten name needs a new epoch to skip, which a client takes only after it has reported that error.
- **Cost.** None. Only the sequencer decides this, so no table changes.
- **Tests.** `TestANameThatWasNeverUsedStartsAtZero` in `internal/log/dedup`. The model there had the same mistake, and now has the stricter rule.
