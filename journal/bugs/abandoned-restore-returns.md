# A machine of a restore that was lost brings its history back in the place of the log's

Found by a tester of the tools, a loss. **Fixed.**

- **How it showed.** Two restores of one backup shared no machine, and each accepted a loss. A machine of the first then returned. The next restore showed the first one's chain, and offered only `accept-loss`.
- **Cause.** Both had gone on in the same era, so the history with more segments counted as the later.
- **First fix.** An accepted loss gives up what had been written below its gap. So a rebuild leaves out the segments, records and chain that lie below the furthest history, and followed a restore which that has not come through.
  The returning machine still names the lost restore's other nodes, so retire those, or a later restore waits for them.
- **Attack.** If the lost restore had accepted two losses, its positions were the higher, and it still won. Now a restore stops if a log was written below such a gap *after* it had gone on beyond it.
  No log is then rebuilt, read or given up, and `status` names the machines of each history. The operator restores again without one side. The clocks only ever stop a restore, and choose nothing.
- **The same kind.** It stops too if a rehearsal's machines or its backup are given to a real restore, and some live log has been written for a minute or more after the rehearsal. The backup would have brought its trims, and a rehearsal on copies of the disks needs no gap.
  A recovering chain of another history also put its losses into the manifests, and no longer does.
- **Without a clock.** A restore goes on at or beyond all that had been committed. So it also stops if a node which has not come through it has recorded a commit point beyond that.
  This shows the machines of a rehearsal on copies of the disks after a single live entry, once a manifest has that, which takes up to 10 s. The live segment must be one that this version opened.
- **A backup, with no clock.** A rehearsal's backup still trimmed a live log that had been idle since. Comparing its segments with the nodes' cannot show that: they are the same, or trimmed away.
  But it names a restore that no live node has recorded. So a log that the nodes remember is now disabled, and left as the backup has it, until some node has a trace of that restore, or `log confirm` says that it was real.
- **What those left.** A rehearsal's machine whose disk is no copy of a live one is given to a real restore, and no live log was written a minute or more after it. Its trims and its accepted losses then count, and its entries may be shown.
  The disks are those of a real restore and of machines that had missed it. There that history must win
  (`TestAMachineOfARestoreThatWasLostBringsNoneOfItsHistoryBack`), so only the operator's word could tell the two apart, and there was no flag for it.
  If it has met copies of the live disks it also refutes those, as it would older copies, and nothing refutes it in turn. A rehearsal by 0.1.0 names no restore, so its backup is not noticed.
- **The same mistake** [made the live disks count as lost](rehearsal-refutes-live-disks.md). That fix also stops a restore that has both a live disk and a rehearsal's copy of one, though nothing has been written since.
- **A bug of the fix.** A backup that was taken while a restore had only rebuilt the logs [passed for a rehearsal's](backup-during-restore.md).
- **Fix.** All of that guessing is gone. [A restore names its parent](../restore-parent.md), and a machine or a backup of another history makes it wait for the operator.
- **Tests.** In `test/sim`: `TestAMachineOfARestoreThatWasLostBringsNoneOfItsHistoryBack`, `TestAMachineOfALostRestoreThatHadAcceptedTwoLossesBringsNoneOfItsHistoryBack`,
  `TestARehearsalsBackupDoesNotTrimTheLiveLog` and `TestARehearsalsMachineDoesNotMakeTheLiveDisksCountAsLost`.
- **Cost.** A restore with a machine that missed the last one needs `--from`.
