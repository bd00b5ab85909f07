# A copy of a SQLite log starts from another fork's snapshot

Found by a model testing the fixes to the examples, a wrong answer. **Fixed.**

- **How it showed.** A log and its fork each took a snapshot at position 5, in one directory. A copy of the log then answered with the fork's rows.
- **Cause.** A copy took any log's snapshot that its own log did not refute, and a log cannot check a position at its trim point.
- **Fix.** At its trim point, a copy takes only its source's snapshot, from before the two parted.
- **Tests.** `a_copy_takes_no_snapshot_of_another_fork`.
- **Cost.** A copy of a trimmed copy refuses to start unless a replica has run on the copy in between.
