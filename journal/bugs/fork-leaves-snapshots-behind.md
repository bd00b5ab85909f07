# `db fork` leaves behind snapshots that the new database needs

Found by a model reviewing the code, a loss. **Fixed.**

- **How it showed.** If the source had skipped an entry that its newest snapshot had applied, the new replicas had no snapshot to go back to, and never served. And a log that began at position 0 but had lost entries was forked without any snapshot, though one may have held the only trace of those writes.
- **Cause.** The command copied only the newest snapshot, and asked for the stores only if the log was trimmed.
- **Fix.** It copies the two newest, which is what the replicas keep, and a repeat finishes a copy that was cut short. For a log with lost entries it needs the stores, or `--without-snapshot`.
- **Tests.** `TestAForkedDatabaseCanGoBackForASkipOfItsSource` and `TestAForkOfADatabaseThatLostEntriesAsksForItsSnapshots` in `test/e2e`.
- **Cost.** The command copies up to twice as much.
