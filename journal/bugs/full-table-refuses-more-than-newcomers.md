# A full deduplication table starves a known writer, and refuses a stop

Found by models testing the limits and reviewing the design, a stall. **Fixed.**

- **How it showed.** Idempotency keys filled the table. A writer that was in it fell from 11,000 appends a second to 270, and `log promote` timed out.
- **Cause.** A known writer was exempt only with one batch in flight. A reset went in under a new writer of the node's.
- **Fix.** A known writer that settles can always replace as many answers as it has. It may add more until only the reserved eighth is free, and pass the node's ceiling by an eighth. From cluster version 5 a reset has no token, since its generation makes a repeat harmless.
- **Tests.** `TestAFullTableLetsAKnownWriterHaveManyBatchesInFlight` and `TestAFullTableRefusesNoStop`, in `internal/log/dedup`, and `TestNothingThatIsFullRefusesAPromotion`, in `test/e2e`.
- **Cost.** One principal's known writers can now take the room that was left for a second large one, though not the eighth for small ones. Beyond that, a known writer keeps its depth and cannot add to it.
- **What failed.** Letting a reset past the check, token and all, broke the table's bound, as the model test found at once.
