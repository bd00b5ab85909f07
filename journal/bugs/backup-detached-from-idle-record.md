# A restore asks about a clone, though its backup leads to the segment that the disk last saw

Found by the simulator, a needless question. **Fixed.**

- **How it showed.** In seed 550000008210 three machines of four stayed away from a restore. The fourth had seen the backup's last segment open, and the restore still asked whether the backup was a clone's.
- **Cause.** That machine had no copy of the segment, and had heard of no commit in it, so its record did not count. Its last copy was of a segment that the backup's chain had trimmed, and a backup that has trimmed all that the disks know may be a clone's.
- **Fix.** A chain is of the same past as the disks if it has the segment that one of them last saw open, right after a segment that it can place.
- **Why the simulator's check missed it.** Its operator stopped looking for a question once every log had been found, so the seed failed as a stall. It now looks for as long as a log gives that reason.
- **Test.** `TestABackupThatLeadsToTheSegmentThatTheDisksLastSawIsNotDetached`, in `internal/recovery`. It cost nothing.
