# A forked database lists the live database's replicas as its members

Found by a model testing the config database, a wrong answer. **Fixed.**

- **How it showed.** After `log copy` and `db fork` beside a live database, `MemberList` at the fork gave the replicas of both. A client that synced its endpoints sent two of four puts to the live database, and no call failed.
- **Cause.** The members are part of the replicated state, and the fork kept them.
- **Fix.** The fork's [new command](fork-lowers-revision.md) empties the list. The new replicas add themselves as they start.
- **Tests.** `TestAForkedDatabaseListsOnlyItsOwnReplicas` in `test/e2e`.
- **Cost.** None beyond that command's.
