# `metadata backup --store-lost` said that nothing would be lost, though older segments were gone

Found by a tester of the operator's tools, a wrong answer. **Fixed.**

- **How it showed.** Three of five machines were lost, with every copy of a log's first segment. The command said that the log could be restored with nothing lost, which is when an operator decides to keep those machines off.
- **Cause.** It counted the logs whose open segment worked.
- **Fix.** A log is counted only if the running nodes are also sure to hold each sealed segment. One whose copies are not yet known to be complete is read.
- **Tests.** `TestALogWhoseOlderSegmentIsOutOfReachIsNotWhole`, in `internal/control/repair`. The example in docs/restore.md now trims its older segments, which lie on any three nodes.
- **Attack.** A tester found that an archive which had gone with the machines was never looked at, and that no test checked the printed count. Fixed: one batch of each segment that is not on the nodes is read.
  `TestABackupWithoutTheStoreCountsALogOnlyIfItsOlderSegmentsAreInReach`, in `test/e2e`.
- **Cost.** An optional field in a backup. A backup that a node of 0.1.0 makes counts no log.
