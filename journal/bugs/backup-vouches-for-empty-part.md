# `log backup` confirms positions whose part has no bytes

Found by a model that tried other systems' reported faults, a wrong answer. **Fixed.**

- **How it showed.** A part was cut to no bytes. The next run succeeded, and the restore found the backup damaged.
- **Cause.** A part counted by its name alone.
- **Fix.** A part with no bytes counts as missing. So a run stores it again, or fails if the log has been trimmed, and a restore refuses before it makes a log.
- **Tests.** `TestABackupConfirmsOnlyWhatItsStoreHasNow`, in `test/e2e`.
- **Cost.** None. Damage that a listing cannot show is found by a restore, which alone reads the parts and has their key.
