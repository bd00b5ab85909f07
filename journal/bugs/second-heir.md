# A second standby is promoted, and told that nothing is missing

Found by models testing the operator's tools and reviewing the design, a wrong answer. **Fixed.**

- **How it showed.** After a switch-over the source lost two machines, and its loss was accepted. Its other standby was then promoted too. So was a rehearsal's copy of the standby that had been promoted. Two logs acknowledged different entries at one position.
- **Cause.** The right to take the source's place was a cursor's name, which had the tail and the standby's log ID. The gap moved the tail, and a restore keeps the ID. The stop itself was only a fence in the log, so an accepted loss could undo it, and `status` did not show it.
- **Fix.** The chain's head has a record of the stop and of its one heir, by cluster and log: `chain.Stop`. Only `ResetFence` writes it, which takes `admin`. The manifests and the segments' descriptions have it, and the segment after a lost end begins stopped.
  `log promote --source-lost` prints a `log stop --heir` for a source that returns. The cursors of 94f429be still count, now at any tail unless entries have followed, and from cluster version 5 a node refuses new ones, since that release's command would overlook the record.
- **Tests.** `TestAStopAndItsHeirOutliveAnAcceptedLoss`, `TestAStopAndItsHeirOutliveARestore`, `TestAStandbyAndItsRestoredCopyAreTwoHeirs`, `TestTheHeirOfAnEarlierReleaseCountsAfterTheUpgrade` and `TestASourceThatWasTakenForLostLearnsItsHeir`, in `test/e2e`.
- **Cost.** A stored field, from cluster version 5. A stop, and the reset that ends one, now need a write to the metadata store and two manifests. The `log promote` of 94f429be is refused at version 5. An heir is forgotten by `log reset-fence`, which also lets the source go on, where `cursor delete` did not.
- **What the first fix broke,** as a model attacking it found. A `reset-fence` that was cut short left the record, so `status` called a running log stopped. The sequencer's node now mends a record that differs from the log, in either direction: `TestTheRecordOfAStopFollowsAResetThatWasCutShort`, in `test/sim`.
  And a rival heard of the heir only after its first copying, whose failure advised `--source-lost`. It now looks first.
- **What was weighed.** The sequencer could have obeyed the record alone. But a successor takes over without the store, and a reset would then need to reach every mirror before it could answer. So the reset in the log still orders the stop among the appends, and clients still see the highest fence.
  Ordering the records by generation fails if every disk is rolled back under a newer backup, so each write counts itself.
- **What no record can tell.** A clone of the heir's cluster, started from copied disks without a restore, sends the same request as the heir does when its command is run again. A source that was taken for lost knows nothing of its heir until an operator tells it.
