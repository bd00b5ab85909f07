# A skip or a loss of other keys undoes compare-and-swaps and unlocks

Found by testers of the fixes and of the clients, a loss. **Fixed.**

- **How it showed.** After `db skip --force` of an unrelated delete, acknowledged unlocks were undone. After two skips a lock that was held was gone, and a second client got it.
  After an accepted loss of one put, with the replicas restarted, all 90 acknowledged compare-and-swaps behind it were gone, on other keys. That is how Kubernetes updates an object.
- **Cause.** A replay that leaves entries out shifts the revisions, and judged every comparison of one again. Those are the clients' own, and the ones that a replica adds to [a recipe's lock](recipe-lock-nobody-holds.md) and to [every unlock](client-recipe-frees-lock.md).
- **Tried.** To waive the condition of a recipe's lock in such a replay. That applied locks which had been void, and could not be done for unlocks.
- **Fix.** The proposer [stamps](../../configdb/stamp.go) such a transaction with its position in the log, and with each comparison's verdict there. No replay shifts a position. In a replay behind entries that are left out, and only there, a key that was written before
  that position gets that verdict, and one written later counts as newer. 0.1.0 passes over the stamp. A recipe's lock names only a position, and is judged by the takes of its own key, so no compaction has a say.
  A transaction whose stamp is older than a correction that it lands behind has no effect, and says so: the next skip could change any other verdict.
- **Attack.** A tester skipped that correction in turn, which brought such a transaction back and turned one or two acknowledged ones. The machine now hears where a correction was withdrawn.
- **Attack.** The fix first gave the take and the snapshot new layouts under their old numbers. An upgrade from a build between the releases then dropped its takes, and with them every later compare-and-swap.
  They now have new numbers, and the old are read as before: `TestATakeOfAnEarlierVersionIsReplayedAsItWasApplied` and `TestASnapshotOfFormat3IsRestored`.
- **Attack.** Three kinds of stamped transaction still got another verdict, because of what happened between the stamp and the entry. A compaction passed a revision that it read: it failed, and the replay applied it.
  Over 254 keys of a range failed its comparison, and all of them were deleted. Or it named a revision that did not exist yet. Those two succeeded, and the replay undid them.
- **Second fix.** Those three kinds, and no others, go as a new command, an [attempt](../../configdb/attempt.go). It is void if a replay could not tell its outcome, which only positions and the keys that it compares decide, and its proposer then makes another.
  If a skip takes the very write that made an attempt void, that attempt runs and the later ones do not. A compaction to a future revision is refused before it is proposed, so a replay knows how far history had been compacted.
- **Attack.** A transaction that takes a lock as the recipes do went without a stamp, even if one nested in it compared a revision. Such a transaction is now [a stamped take](recipe-lock-nobody-holds.md).
- **What stamps cannot cover.** A correction that 0.1.0 makes is replayed as 0.1.0 would, without stamps. A command of 0.1.0 has no stamp, and the three kinds were not attempts while a replica of 0.1.0 ran.
  From version 4, a take that names a revision has a stamp, but is never an attempt. And any transaction still depends on the entries of the keys that it compares.
- **Third fix.** The replicas [list every conditional command behind the entries left out, and wait for the operator](../verdicts.md). Stamps now only limit the damage once the operator has consented. Attempts are always sent.
- **Tests.** All of `configdb/stamp_test.go`, `attempt_test.go` and `lock_skip_test.go`, the three `TestASkip…` of `in_flight_test.go`, and `TestAComparisonIsJudgedAsIfNoRevisionHadShifted` in `mvcc`. For older builds, `TestASkipBeforeAComparisonWithoutAStampWaitsForTheOperator`, `TestAnUndatedSkipWaitsForTheOperator` and, for the three kinds, `TestASkipTurnsNoTransactionThatWasOnItsWayDuringAnUpgrade`.
- **Cost.** Such a transaction has about 21 bytes more, and its proposer makes its comparisons once more. If it names a revision that the replica has not reached, it takes a tail check. The takes of the last 262,144 entries are kept, in at most 4 MiB, in snapshots too.
  An attempt has 8 bytes more again, counts as a take, and may need several round trips if others write its keys: at most one for each revision up to the one that it names. A compaction has a stamp too.
  A tester found that one of 1.2 MB, which compares a busy key with a revision just ahead, is tried until that has passed, and logged each time.
