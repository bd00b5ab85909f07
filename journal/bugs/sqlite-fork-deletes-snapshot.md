# A SQLite replica of a fork deletes the live database's only snapshot

Found by a model testing the examples, a loss. **Fixed.**

- **How it showed.** A fork's replica was given the live snapshots, without which it cannot start, and saved its own. That deleted the live one, up to which the live log had been trimmed.
- **Cause.** A snapshot's name did not say which log it was of.
- **Fix.** The name has the log's ID, and a replica deletes only its own log's. A copy that starts from its source's snapshot saves that as its own at once, since the source will delete it. Snapshots with the earlier names are read, and never deleted.
- **Tests.** `a_log_and_its_forks_keep_their_own_snapshots` and `a_snapshot_whose_name_has_no_log_still_opens`.
