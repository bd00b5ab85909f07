# A backup from the middle of a restore passes for a rehearsal's

Found by a tester of the fixes, and by seed 40000004165, a false refusal. **Open.** A fix lost data, and was undone.

- **How it showed.** A backup was taken while a restore had a log read-only, and that restore was begun again. After a minute of writes, a restore from that backup stopped with "two histories". One with no backup brought back every entry.
- **Cause.** The backup names a restore that no node has recorded, just as [a rehearsal's](abandoned-restore-returns.md) does. So that fix caused this. It stays, since its bug trimmed live logs.
- **Tried.** A restore that had only rebuilt a log no longer counted for that log.
- **Attack.** A tester had a rehearsal go on with one log and trim it, while the live cluster wrote only another. The other's stop had been guarding both, and 8 of 10 live entries were trimmed.
- **Left to try.** Pass over such a restore only if no log of the backup had gone on, or been deleted, in it.
- **Tests.** `TestABackupOfARestoreThatNeverWentOnIsNoRehearsals`, in `test/sim`, is marked as expected to fail.
