# A database serves on a standby, or on a copy that was not forked

Found by a model reviewing the code, a wrong answer. **Fixed.**

- **How it showed.** A replica was started on the standby of its log, and the copier stopped. Five seconds after `alice=deny` was acknowledged at the source, a linearizable read there gave `allow`, and the replica was healthy.
  On a promoted standby where `db fork` had been forgotten, the database gave out revision 3 a second time. The SQLite example had no check either.
- **Cause.** A replica noted that its log was a copy, and went on.
- **Fix.** No replica serves a standby, whether it is starting or running. Any other copy needs proof of a fork in that very log.
  The config database has that in its state: a fork's command at or beyond the promotion. Other machines, and the SQLite example, go by a cursor that `replica.Fork`, `db fork --custom` or `.fork` sets.
  A replica that is running is bound to its log's ID, so it already refused a copy that took its log's name or endpoints.
- **Attack.** A model testing the fix left replicas running at the source through a `log promote`. They gave `allow` as a linearizable read after the promoted database had acknowledged `deny`, were healthy, and new ones started there.
  A tail check shows the stop, so now it fails every read that relies on it, in the SQLite example too. The config database then acts as if it were cut off, which ends its watches, and does so on a standby as well.
  The same model forked a custom database with only the `read` grant, since any principal's own cursor counted. Now only the one that takes `admin` does.
- **Rejected.** Refusing only standbys, as the review's trial did, leaves the revisions that are used again.
  A mark in the log is trimmed, so every snapshot and applied position would have to carry it. 0.2.1 refuses another format of snapshots, and its replicas would pass the mark unawares during an upgrade.
  A setting of the replica would stay on, and so admit the next copy too.
  The cursor alone would have stopped every config database that 0.2.1 had forked properly, and would be lost apart from the command that raises the revision.
- **Cost.** A database that runs in a copy unforked needs one command before its upgrade. `db fork` takes `--snapshots` alone for that. It keeps every key, and compacts the history, whose revisions the source has used too.
  A replica of another machine reads the cursors when it starts in a copy.
- **Tests.** `replica/copy_test.go`, `stopped_test.go` in `replica` and `configdb`, `TestOnlyAnAdminForksACustomDatabase` and `TestADatabaseServesACopyOnlyOnceItIsForkedThere` in `test/e2e`, and `a_copy_is_served_only_once_it_is_promoted_and_forked` in the SQLite example.
