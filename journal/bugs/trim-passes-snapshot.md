# A policy that limits cursors trims a database's log past its newest snapshot

DB8, a loss. **Fixed.**

- **How it showed.** With `--retain-age` and `--cursor-age` on the log of a quiet database, the replicas went on and said nothing. When they
  restarted, they stopped with `ErrNoSnapshot`.
- **Cause.** The limit overruled the cursor `snapshots` like any reader's, and no replica compared the trim point with its snapshots.
- **Fix.** No limit applies to a cursor named `snapshots` or `snapshots.NAME`, which is what a new `--dir` now gets. If the log is trimmed past the
  newest snapshot all the same, the replicas log an error and write one at once.
- **Tests.** `TestAPolicyThatLimitsCursorsCostsADatabaseNothing` and `TestReplicasWriteASnapshotOnceTheLogIsTrimmedPastTheNewest`, in `replica`;
  `TestNoLimitOverrulesTheCursorOfADatabase`, in `internal/control/repair`.
- **Cost.** A database that has stopped holds its log until its cursor is deleted. Each replica makes a tail check a second. A cursor with another
  name, as older directories have, gets only the second half of the fix.
