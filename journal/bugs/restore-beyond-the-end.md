# A restore to a time beyond the backup's end succeeds in silence

Found by a model reviewing the code, a wrong answer. **Fixed.**

- **How it showed.** `log restore --until` made and promoted a log that lacked entries from before that time. So did `log copy --until` from a standby that lagged.
- **Cause.** A search that found no later entry was taken to mean that the log had none.
- **Fix.** Both are refused, unless the source has a later entry, or is a standby that is known to be complete until then.
- **Tests.** `TestABackupConfirmsOnlyWhatItsStoreHasNow`, in `test/e2e`.
- **Cost.** A backup does not record when it was last complete. So the refusal also meets a log that was merely idle, and says to leave `--until` out.
