# A late swap silently undoes one that was confirmed

CORE7, a wrong answer. **Fixed.**

- **How it showed.** `swap --nodes n3` raced with `swap --to striped --replicas 5`. Both succeeded, and the log was
  on `quorum` with three replicas, which neither order of the two gives.
- **Cause.** A request's blanks were filled from the log's layout before its compare-and-swap, and not again when that was repeated on a later chain.
- **Fix.** If the chain that the request is about to be stored in has another layout, the request is filled and checked again from that.
  So is its pin. Every swap goes this way, those of `archive` and `migrate` too.
- **Tests.** `TestASwapThatNamesOnlyNodesDoesNotUndoAnother`, in `test/sim`.
- **Cost.** None.
