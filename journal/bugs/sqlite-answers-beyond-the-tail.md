# A SQLite replica answers with rows that its log does not have

Found by a model testing the examples, a wrong answer. **Fixed.**

- **How it showed.** On a promoted standby that had lagged behind the last snapshot, a replica answered from that snapshot for ten seconds.
- **Cause.** A replica at or beyond the tail counted as caught up, and so answered before its reader had heard of the fork.
- **Fix.** Before it uses a snapshot, a replica asks the log whether that has the snapshot's last entry. It passes over another log's that does not fit, and stops at its own. It asks again before it answers if the cluster has been restored, and stops if the log has been made anew.
- **Tests.** `a_snapshot_of_entries_that_the_log_lacks_is_not_used`.
