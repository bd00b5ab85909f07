# A restore drops a trim that a cursor was holding back

Found by a model testing restores, a broken promise. **Fixed.**

- **How it showed.** `trim --before 60` was acknowledged while a cursor was at 5. After a restore and `log confirm`, the cursor moved to 100, and the log still started at 5.
- **Cause.** The manifests had only the trim point. The rebuild dropped the backup's pending trim on purpose, since it may have been cancelled.
- **Fix.** The manifests [record the held trim](../../internal/recovery/trims.go), and `trim --cancel` waits for two of them as `trim` does. The rebuild takes the latest record, and the trim goes on after `log confirm`.
  It still drops the trim if it may have missed a cancellation: with two machines missing, after `--from`, or if the cluster's version was below 3.
  `TRIM_PAUSED` is reported for a pending trim only when the pause is what holds it back, and not a cursor.
- **Turned down, on paper.** To take the trim from the backup too. That brings back a trim which was cancelled later, and destroys entries.
- **Cost.** `trim --cancel` waits for two nodes' disks, and is refused while the log is recovering.
- **Tests.** `restored_trim_test.go` in `internal/control/repair`.
