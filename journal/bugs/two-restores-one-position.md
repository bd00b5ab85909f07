# Two restores that each accept a loss go on at the same position

Found by a tester of the tools, a wrong answer. **Partly fixed.**

- **How it showed.** A cluster was restored on one old machine, accepted the loss of a log's end, and was itself lost before its next backup. The same backup was restored on another old machine.
  Both acknowledged an entry at 2,000,000,000,000, and a reader of the first went on in the second's history with no `LOST`.
- **Cause.** The log went on at a round number above what the disks and the backup showed. None of those knew of the first restore.
- **Fix.** After a restore it also goes on beyond a position that follows from the clock, and rises by ten million a second (`chain.ByTheClock`).
- **What cannot be fixed.** The two clusters share nothing but the time, so this needs the second's clock to be later than the first's. And the second cannot know how many losses the first accepted.
  Each took that log up to two trillion further, so the second may come to those positions, though only after trillions of entries or by a rare chance.
  For about two days after each further loss, it therefore goes on *below* the first's last positions, and a reader that is there misses its entries. Any fixed margin would fail for one loss more.
  Only the first cluster could prevent that, by waiting those days for the clock, or by smaller gaps. A gap's size is how the format tells one era from the next, so those have not been tried.
- **Tests.** `TestTwoRestoresThatKnowNothingOfEachOtherGiveNoPositionTwice`, in `internal/recovery`. `TestARestoreGoesOnBeyondALostClusterThatHadAcceptedTwoLosses`, in `test/sim`, is marked as expected to fail.
- **Cost.** Such a log's positions have 15 digits or more. From 2054 they would be above 2^53. The revisions of a config database on it are so at once, which a client that keeps them as floats would round.
  A clock that wraps round would avoid that, but would let a later restore go on below an earlier one.
