# A batch without entries makes a reader of a copy FORKED

Found by a model testing the copies, a wrong answer. **Fixed.**

- **How it showed.** After a plain switch-over, a reader resumed in the copy with its last entry's segment ID. It got `FORKED`, though the copy had that entry.
- **Cause.** The search for the batch that holds a position stopped at the first boundary with that position. The batch there could be one without entries, such as a copier's report or a segment's first. It names no segment of the source, and that passed for a fork.
  The check for a filler in a salvaged segment used the same search.
- **Fix.** The search is for the point half an entry beyond the position, which lies in exactly one batch.
- **Cost.** A few more reads when a reader resumes at such a position.
- **Tests.** `TestBatchesWithoutEntriesMakeNoReaderOfTheSourceForked` in `test/sim`.
