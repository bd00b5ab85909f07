# After an I/O error

- **Question.** How does an embedded etcd member come back after a passing I/O error, when no majority is left to give it a new membership?
- **Answer.** Its wedged server is silenced, its files are replaced by synced copies, and another server starts on them after the checks of a restart.
- **Status.** It stands.
- **Commits.** `ecc31a4`.

etcd ends the process at a failed write. Here the goroutine that met the error is parked instead, and the member used to wait for a new membership. With the disks of two of three nodes
dead for a moment, nobody could give one, and the test's writers made no progress for the minute that it waited.

| Option | Verdict |
|---|---|
| End the process, and let it be restarted | Stops the node's open segments too, needs a supervisor, and needs vouching again, which may need an operator. It also trusts pages that a failed fsync has marked clean |
| Unwind the goroutine with `runtime.Goexit`, and stop the server | Its deferred calls sync the log again before they release a lock, and give up if that fails |
| **Leave the server where it is, and take its files away** | Costs a copy of the member's data, and the old files' space until the process ends |

The copy does two jobs. The old server's locks stay with the old files, and what the page cache showed is really written. While the others have a majority the member still takes a new membership, which needs no trust in that disk's past.

Two things showed only when the *database* was wedged, and not the write-ahead log:

- The server's Raft loop went on acknowledging after `Close` had given up on it. A second server with the same ID beside it would have voted twice. `Close` now stops the server's transport, which it reaches by reflection, since etcd does not export it.
- etcd held the lock on its list of members while it waited for the database. The first version of the test hung there, and a node's loop, which lists the members four times a second, would have hung too. It now gets the last list.
