# A lost or trimmed position hides a fork

Found by a tester, a wrong answer. **Partly fixed.**

- **How it showed.** A reader had positions 3 to 7 of another history. The log had other entries from 3 to 6, and had lost 6 to 9. The reader got `LOST`, went on at 9, and never learned of the other entries.
- **Cause.** The node compared only the entry just before the reader's position, and did so after it had checked the trim point.
- **Fix.** `FORKED` comes first whenever the chain shows that another segment wrote that entry, or wrote an earlier one after the reader's segment had ended.
- **Second fix.** If the chain did not know the reader's segment, that might as well have been lost or dropped itself, so the reader still got `LOST` or `TRIMMED`.
  A restored log now [marks its segments' IDs](../../internal/meta/chain/branch.go) with the restore, and records from which position on. A reader beyond that position whose ID lacks the mark gets `FORKED`. The manifests carry the record through later restores.
  A copy does the same for its promotion, if it was made at cluster version 3.
- **Third fix.** The IDs around a fork that 0.2.0 made have no marks, and a restore with neither a disk nor a backup forgets where earlier forks were. This page said that no fix was possible, and a model that checked the proof showed that it held only for what 0.2.0 had dropped.
  Such a log now [remembers the IDs of the segments that it drops](../../internal/meta/chain/past.go), in its head and in the manifests. At version 3 it also begins to mark its new segments, so the list ends.
- **Rejected.** `FORKED` for every unknown ID. A database's replica that had read a segment which no disk remembers would stop, and might hold the only copy of those writes.
- **Cost.** Two segments of a restored log with the same number have the same ID once in 2^31 times. An unmarked ID passes for a marked one about once in 65,000 times.
  The remembered IDs take 6 bytes a segment in the head, which keeps the last 4,096 at most.
- **Still open.** Beyond an unmarked fork, a reader gets `LOST` or `TRIMMED` if nothing has the ID of the segment at its position: that was lost, or dropped while a node ran 0.2.0, or the head has forgotten it.
  No node can tell these two runs apart. In both, 0.2.0 restores a log at position 3, writes on, and drops the segments before 12. A reader then resumes at 7 with the ID X. In one run the restored log drew X, and in the other the missed history did. Nothing that is stored has X.
  Only a refusal of both is left, which is the rejected fix: no slow reader of such a log would get `TRIMMED`, on which a replica loads a snapshot. The marked test is `TestAReaderIsToldOfAnUnmarkedForkThoughRelease020HasTrimmedItsPosition`.
- **Tests.** `fork_test.go` in `internal/control/repair`, and `TestAReaderOfTheSourceIsToldOfAPromotionThoughItsPositionIsTrimmed` in `test/sim`.
