# A lost or trimmed position hides a fork

Found by a tester, a wrong answer. **Fixed.**

- **How it showed.** A reader had positions 3 to 7 of another history. The log had other entries from 3 to 6, and had lost 6 to 9. The reader got `LOST`, went on at 9, and never learned of the other entries.
- **Cause.** The node compared only the entry just before the reader's position, and did so after it had checked the trim point.
- **Fix.** `FORKED` comes first whenever the chain shows that another segment wrote that entry, or wrote an earlier one after the reader's segment had ended.
- **Second fix.** If the chain did not know the reader's segment, that might as well have been lost or dropped itself, so the reader still got `LOST` or `TRIMMED`.
  A restored log now [marks its segments' IDs](../../internal/meta/chain/branch.go) with the restore, and records from which position on. A reader beyond that position whose ID lacks the mark gets `FORKED`. The manifests carry the record through later restores.
  A copy does the same for its promotion, if it was made at cluster version 3.
- **Third fix, since removed.** The IDs around a fork that 0.2.0 made have no marks, and a restore with neither a disk nor a backup forgets where earlier forks were.
  Such a log remembered the IDs of the last 4,096 segments that it dropped (`chain/past.go` in `fcf9d654`). That left out what 0.2.0 had dropped, and what was lost.
  It also kept the IDs in spans of 64, so a reader that had gone on in the very segment of the fork passed for one of the log's own.
- **Why no exact answer exists.** Take two runs in which 0.2.0 restores a log at position 3, writes on, and drops the segments before 12. A reader then resumes at 7 with the ID X.
  In one run the restored log drew X, and in the other the missed history did. Nothing that is stored has X.
- **Last fix.** [Such a log answers `FORKED`](../../internal/meta/chain/unmarked.go) to every ID that it cannot prove to be its own. It also begins to mark its new segments, so the doubt ends at some position.
  This was first rejected, because a database's replica stops at `FORKED` where `TRIMMED` has it load a snapshot. But a stop loses nothing, and a replica that held the only copy of the other history's writes is better stopped.
- **What that fix broke.** It took the head's list of restores to be in order, but a rebuild sorts the earlier ones by their random IDs. From the third restore on, an honest reader could get `FORKED`, and one of a missed history `TRIMMED`.
  A rebuild also dropped a branch that had not begun, which then counted as a fork without marks. A standby's branch begins only with its promotion, so a standby that was restored twice refused its slow readers.
  Each restore now leaves a branch, and those keep the order. One without a position is doubted only if the log may have begun it after the last record.
- **Cost.** A reader that is both trimmed past and older than the marks must start afresh, though it may have been right.
  Two segments of a restored log with the same number have the same ID once in 2^31 times. An unmarked ID passes for a marked one about once in 65,000 times.
- **Tests.** `fork_test.go` in `internal/control/repair`, `unmarked_test.go` in `internal/meta/chain`, and `TestAReaderOfTheSourceIsToldOfAPromotionThoughItsPositionIsTrimmed` and `TestAReaderOfTheSourceIsNotBeyondAForkInAStandbyThatWasRestoredTwice` in `test/sim`.
