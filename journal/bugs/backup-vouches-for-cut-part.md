# `log backup` confirms positions whose part has been cut short

Found by a model testing the copies, a wrong answer. **Fixed.**

- **How it showed.** A part was cut to half, as by an interrupted `cp`. The next run succeeded, the log was trimmed, and the restore failed.
- **Cause.** Nothing recorded a part's size, so [only an empty one](backup-vouches-for-empty-part.md) was noticed.
- **Fix.** An empty object with the size in its name is stored before each part. A smaller part counts as missing. It is read first, since a copier of 0.2.0 may have replaced it. Only a restore can do that in an encrypted backup.
- **Test.** `TestABackupConfirmsOnlyWhatItsStoreHasNow`, in `test/e2e`.
- **Cost.** Twice the objects, to store and to list. A part that 0.2.0 stored has no such record, so only a restore shows its damage.
