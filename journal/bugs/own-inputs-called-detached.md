# A restore from all the live disks calls their own backup or archive detached

Found by the simulator and in a review, an outage. **Fixed.**

- **How it showed.** An ordinary restore waited for `--from` or `--ignore`, though no [clone](clone-passes-for-live.md) had ever run. There were two causes.
- **A dropped successor.** One stripe of a striped successor had committed, but its first batch had not, so another segment took its number. The restore took that stripe for proof of another past.
  Now only the stripe with the first batch counts.
- **A stale disk that answers first.** The archive did not lead back to the last segment of a node that had long been down. The question was written to the store, and stayed after the other disks had answered.
  Now it lasts only for one round of the rebuild, until so many nodes have answered that a log could go on. It also names the nodes that are still silent.
  At first an empty disk counted among those that had answered, so on three nodes the question still outlasted the one late node. Seed 101914 showed that.
- **Tests.** `TestOneStripeOfADroppedSuccessorDoesNotDetachTheBackup`, in `internal/recovery`, and `TestARestoreDoesNotAskAboutItsOwnArchiveThoughAStaleDiskAnswersFirst` and `TestARestoreDoesNotAskAboutItsOwnArchiveThoughAStaleDiskAndAnEmptyOneAnswerFirst`, in `test/sim`.
  `TestSeeds` showed the first at `1b94eb0c`, with `-seed 8307294 -restores 2`.
