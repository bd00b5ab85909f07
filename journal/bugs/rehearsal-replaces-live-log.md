# A restore takes a rehearsal's archived segment for the end of the live log

Found by a tester of the tools, a loss. **Partly fixed.**

- **How it showed.** A rehearsal accepted a loss, took an append, and moved that segment to an archive which the live cluster uses. A real restore, with every disk and a fresh backup, went on from there, and deleted all 23 live entries.
- **Cause.** A description named its log and not its cluster, and the latest segment that was found anywhere counted as the last.
- **Fix.** A description names the restore that its segment followed, and chains and manifests list those that the log has come through. An archived segment of any other is left out, if some node remembers the log.
  And a last segment that is only in an archive no longer ends a log whose manifests name another, so nothing is deleted for it.
- **No fix is possible** if no node that remains has been through that restore. A rehearsal then looks like a real restore whose machines are gone. The log is read-only until its loss is accepted.
- **Still open.** A rehearsal that ran 0.1.0 named no restore. The live log is then read-only and shows the rehearsal's chain. Move the rehearsal's objects out of the archive, and restore again.
  Left to try: leave out archived segments of a later era than any manifest knows, which each early round must then hold back.
- **Tests.** In `internal/recovery`: `TestARehearsalsSegmentInTheArchiveIsNoPartOfTheLog`, `TestTheSegmentsThatFollowedAnEarlierRestoreAreTheLogsOwn` and `TestARehearsalByAnOlderVersionDeletesNothingOfTheLiveLog`.
  `TestARehearsalByAnOlderVersionIsNoPartOfTheLog` is marked.
- **Attack.** A tester found that a rehearsal's copy of a *live* segment kept the live description, in two ways. Both are fixed.
  One with fillers took the place of the intact copy, and 9 of 45 entries gave `LOST`. Such a copy now names the restore of the cluster that wrote the fillers, and each archived copy is judged by itself: `TestARehearsalsFillersDoNotTakeThePlaceOfEntries`.
  One of the open segment made a restore without one machine take that for moved, and give up its last entry. A segment that had no successor was never archived, so that copy is left out, unless it has more than the nodes do: `TestARehearsalsCopyOfTheOpenSegmentDoesNotStopARestoreWithoutOneMachine`, in `test/sim`.
- **Cost.** An optional field in descriptions, chains and manifests.
