# A late change to a cursor acts after a restore, or on the next log of the name

Found in a review, a loss. **Fixed.**

- **How it showed.** A deletion of a cursor was retried across a restore, and one attempt lay in a frozen node. The cursor was set again, the node woke and deleted it, and the entries that it held were trimmed.
  And a late request with no `log_id` made a cursor on a later log of the same name.
- **Cause.** A cursor's change was judged only by its own key. A restored store counts revisions from one again, so an old revision looked like a recent one. For other changes that began once the new store had passed it.
- **Fix.** The revisions that clients get from a restored store have an offset, which is the time of the restore in microseconds, and any other is late for good. A cursor's change also checks the log's creation, unless it gives the log's ID.
- **Tests.** `TestAChangeFromBeforeARestoreStaysLate` and `TestALateCursorDoesNotReachTheNextLogOfTheName`, in `test/e2e`.
- **Cost.** One more read for a cursor's change without `log_id`. After a restore revisions are large, though below 2^53.
- **Second fix.** In 0.2.0 the offset was drawn, and two restores drew the same once in 8,000 times. The test is `TestARevisionOfOneRestoredStoreIsLateInTheNextWhateverTheirIDs`, in `internal/meta/metastore`.
