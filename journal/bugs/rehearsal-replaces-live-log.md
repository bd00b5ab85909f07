# A restore takes a rehearsal's archived segment for the end of the live log

Found by a tester of the tools, a loss. **Fixed.**

- **How it showed.** A rehearsal accepted a loss, took an append, and moved that segment to an archive which the live cluster uses. A real restore, with every disk and a fresh backup, went on from there, and deleted all 23 live entries.
- **Cause.** A description named its log and not its cluster, and the latest segment that was found anywhere counted as the last.
- **Fix.** A description names the restore that its segment followed, and chains and manifests list those that the log has come through. An archived segment of any other is left out, if some node remembers the log.
  And a last segment that is only in an archive no longer ends a log whose manifests name another, so nothing is deleted for it.
- **No fix is possible** if no node that remains has been through that restore. A rehearsal then looks like a real restore whose machines are gone. The log is read-only until its loss is accepted.
- **A rehearsal that ran 0.1.0** named no restore. But a segment is only in an archive once its copies have been deleted, and whoever deletes one first records a later segment.
  So a rebuild withholds each archived segment that names no restore, [unless a later version wrote it](older-disks-drop-archive.md), and that no manifest, copy or chain has got as far as. With every node, or all but one, that proves it foreign, and the log goes on.
  With fewer it may be either. The log is then disabled, and shows none of it, until more nodes answer or an operator confirms that no rehearsal wrote there.
  If live segments are missing too, and such a rehearsal wrote others with their numbers, nothing can say whose those are.
- **Since then** a restore no longer decides either case by itself. It [asks the operator](../restore-parent.md) about any such segment.
- **Tests.** In `internal/recovery`: `TestARehearsalsSegmentInTheArchiveIsNoPartOfTheLog`, `TestTheSegmentsThatFollowedAnEarlierRestoreAreTheLogsOwn`, `TestARehearsalByAnOlderVersionIsNoPartOfTheLog`,
  `TestARehearsalThatWentOnFromTheLiveLogsEndIsNoPartOfIt` and `TestArchivedSegmentsThatNoNodeRemembersAreTheLogsOwnIfAnOperatorSaysSo`.
- **Attack.** A tester found that a rehearsal's copy of a *live* segment kept the live description, in two ways. Both are fixed.
  One with fillers took the place of the intact copy, and 9 of 45 entries gave `LOST`. Such a copy now names the restore of the cluster that wrote the fillers, and each archived copy is judged by itself: `TestARehearsalsFillersDoNotTakeThePlaceOfEntries`.
  One of the open segment made a restore without one machine take that for moved, and give up its last entry. A segment that had no successor was never archived, so that copy is left out, unless it has more than the nodes do and a manifest shows that they may have deleted theirs:
  `TestARehearsalsCopyOfTheOpenSegmentDoesNotStopARestoreWithoutOneMachine` and `TestARehearsalsCopyThatIsLongerThanEveryNodesDoesNotStopARestore`, in `test/sim`.
- **Cost.** An optional field in descriptions, chains and manifests. After a disaster that leaves only nodes which had been away, a log that 0.1.0 has archived since needs `--from unnamed`.
