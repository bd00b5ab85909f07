# A following backup reports success although it has lost a part

Found by a model testing the operator's tools, a wrong answer. **Fixed.**

- **How it showed.** An idle log's backup lost a part. The follower did not store it again, and when interrupted said that the backup was whole.
- **Cause.** It listed the backup only after new entries, and an interrupt dropped any error.
- **Fix.** It lists every five seconds while the log is idle, and once more as it ends. It fails if that last listing does.
- **Test.** `TestABackupConfirmsOnlyWhatItsStoreHasNow`, in `test/e2e`.
- **Cost.** Those listings. A follower that is interrupted while its store is away exits with an error.
