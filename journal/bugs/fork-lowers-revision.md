# `db fork` lowers the revision, and a watcher misses every write

Found by a model testing the config database, a wrong answer. **Fixed.**

- **How it showed.** A database was moved twice, and then taken back to before the first move. Its revision fell by about 10^12. A watch that resumed was accepted as a watch of the future, and got neither a cancellation nor the next put.
- **Cause.** A fork went to the larger of the revision and the clock, plus a margin of 10^12. The margins of successive forks added up, and a copy from before them knew of none.
- **Fix.** The revision after a fork is the log's time in microseconds, times 1,024, with no margin. No database outruns that, so a later fork is beyond every earlier one. In a forked database, [corrections go by that scale too](fork-after-loss-lowers-revision.md).
  This is a new command. The old one keeps its meaning, since logs hold it, and a replica of 0.2.0 stops at the new one.
- **What was tried.** The old command can be steered to any revision through its argument, which would have needed no new one. But it always adds its margin, so two forks within ten minutes would still add up. `db bump-revision`'s command has no margin, but moves every key's revision.
- **What it rests on.** The clusters' clocks must put two forks in their real order. If the log's time is behind the revision, as after `db bump-revision` to over 10^18, the fork adds the margin as before.
- **Tests.** `TestTheRevisionRisesWhenADatabaseGoesBackBeforeItsForks` in `test/e2e`, and `fork_test.go` in `configdb`, which also pins what the old command computes.
- **Cost.** A forked database's revisions are about 2 × 10^18. That fits etcd's 64 bits, but not a JavaScript number. etcd's JSON has them as strings.
