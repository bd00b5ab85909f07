# A backup from the middle of a restore passes for a rehearsal's

Found by a tester of the fixes, and by seed 40000004165, a false refusal. **Fixed.** The first fix lost data, and was undone.

- **How it showed.** A backup was taken while a restore had a log read-only, and that restore was begun again. After a minute of writes, a restore from that backup stopped with "two histories". One with no backup brought back every entry.
- **Cause.** The backup names a restore that no node has recorded, just as [a rehearsal's](abandoned-restore-returns.md) does. So that fix caused this.
- **Tried, and undone.** A restore that had only rebuilt a log no longer counted for that log.
- **Attack.** A tester had a rehearsal go on with one log and trim it, while the live cluster wrote only another. The other's stop had been guarding both, and 8 of 10 live entries were trimmed.
- **Second fix.** A restore that had only rebuilt a log, and given up nothing of it, is tentative: it is taken off the backup's list of that log's restores.
  It still stops a restore if any log that the nodes remember had gone on in it, or had a loss accepted, and no node has a trace of that. Such a log is now also disabled by itself.
  A deletion needs no such care, since a backup only lacks a deleted log, as it does one that was made later.
- **Attack.** The restore may have gone on after the backup, and archived segments. Those might be a rehearsal's or the last of the log, so the log is disabled until an operator says.
- **Fix.** [The operator's choice](../restore-parent.md) has replaced that. Such a backup is of the history that the disks have joined, so it is taken. A rehearsal's is refused by the live disks.
- **Tests.** `TestABackupOfARestoreThatNeverWentOnIsNoRehearsals` and, for the first attack, `TestARehearsalsBackupDoesNotTrimTheLiveLog`, in `test/sim`. `TestARestoreThatHadOnlyRebuiltALogIsNoPartOfItsHistory`, in `internal/recovery`.
