# A following backup gets a hole while its volume is away

Found by a model that tried other systems' reported faults, a loss. **Fixed.**

- **How it showed.** The volume was unmounted for ten seconds. The copier stored its parts beneath the mount point, moved its cursor, and went on once the volume was back. Nothing from the hole on could be restored.
- **Cause.** The copier listed the store once, and then went by its memory.
- **Fix.** The copier checks that the backup's ID is there before each write. Before it moves the cursor or reports success, it lists the backup, and checks that the parts connect. A follower waits for a backup that is away, and stores again what is missing.
- **Not chosen.** A look at only the new parts would be cheaper, but would miss an old one that has gone, behind which nothing can be restored.
- **Tests.** `TestABackupConfirmsOnlyWhatItsStoreHasNow`, in `test/e2e`.
- **Cost.** One small read before each write, and one listing for each move of the cursor. The copier rests ten times as long as a listing took, so the cursor of a very long backup lags by minutes.
