# Two restores that each accept a loss go on at the same position

Found by a tester of the tools, a wrong answer. **Fixed.** That holds wherever a disk, a backup or an archive knows of the first. Otherwise it is [a documented limit](../../docs/restore.md#a-restore-without-all-the-disks).

- **How it showed.** A cluster was restored on one old machine, accepted the loss of a log's end, and was itself lost before its next backup. The same backup was restored on another old machine.
  Both acknowledged an entry at 2,000,000,000,000, and a reader of the first went on in the second's history with no `LOST`.
- **Cause.** The log went on at a round number above what the disks and the backup showed. None of those knew of the first restore.
- **Fix.** After a restore it also goes on beyond a position that follows from the clock, and rises by ten million a second (`chain.ByTheClock`).
- **Fix, with an archive.** Each accepted loss is written to the archives that the cluster owns, in [a timeline](../restore-parent.md). A later restore goes on beyond every timeline, even one of a history that it ignores.
- **What cannot be fixed.** Without one, the two clusters share nothing but the time, so this needs the second's clock to be later than the first's. And the second cannot know how many losses the first accepted.
  Each took that log up to two trillion further, so the second may come to those positions, though only after trillions of entries or by a rare chance.
  For about two days after each further loss, it therefore goes on *below* the first's last positions. No margin helps, since the first cluster's first restore would have added it too.
- **Readers are told.** A follower that was at those positions used to wait while the log's entries went by. It now gets `PAST_TAIL`, and a database's replica stops with that, if it is further ahead than the clock goes in a minute (`Chain.OutOfReach`).
  The Go and Python clients [name their last entry](../forks.md), and get `FORKED` at any distance.
- **Tried: smaller gaps.** With a second loss that goes on just beyond the clock, the marked test passes. But a gap's size is how every version tells one era from the next.
  In the simulator, machines with the segments that had been given up then came to a restore. Those had higher numbers in the same era, so they won, and the entry after the gap was lost. Such a gap would also rest on the clocks, where today's does not.
- **Waiting for the clock** would work, but a log would be read-only for 2·10¹² / 10⁷ s, or 56 hours, after each further loss, in every cluster. A faster clock cannot make that short:
  at one gap a minute, the positions would run out of 63 bits in nine years, and at one a second in 53 days.
- **Tests.** `TestTwoRestoresThatKnowNothingOfEachOtherGiveNoPositionTwice`, in `internal/recovery`, and `TestAFollowerOfALostClusterThatHadAcceptedTwoLossesIsTold`. That one, in `test/sim`, asserts the limit.
  With an archive: `TestALogGoesOnBeyondEveryLossThatATimelineHas`, and `TestAnArchiveTellsOlderDisksOfTheHistoryThatTheyMissed` in `test/e2e`.
- **Cost.** After a gap, no follower can wait for a position that is 600 million ahead. Such a log's positions have 15 digits or more. From 2054 they would be above 2^53. The revisions of a config database on it are so at once, which a client that keeps them as floats would round.
  A clock that wraps round would avoid that, but would let a later restore go on below an earlier one.
