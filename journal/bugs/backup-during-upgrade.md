# A backup that was written during an upgrade cannot be restored

Found by a model testing the copies, a refusal. **Fixed.**

- **How it showed.** Two followers wrote one backup, and one of them read at a node of 0.1.0. The restore failed with "goes on from another history of the log".
- **Cause.** Such a node names no segments, and the restore took zero for another segment.
- **Fix.** A restore takes zero as unknown, so the backups that were already written restore too.
- **Tests.** `TestOnlyAPartThatNamesAnotherSegmentIsOfAnotherHistory`, in `internal/logcopy`.
- **Cost.** None.
