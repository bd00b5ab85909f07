# A burst of small appends passes a quota by up to 256 KiB

Found by a model testing quotas, a broken promise. **Open.**

- **How it shows.** Only the append that crosses `--stored-bytes` should pass it. `switchyard append` put 261 lines of 1,000 bytes in a log with a quota of 64 KiB.
- **Cause.** [A writer joins its small appends](../../client/queue.go) into batches of up to 256 KiB, and [the meter](../../internal/log/metering/meter.go) admits a whole batch while there is any room.
- **Not tried.** No fix has been tried yet. Try telling writers how much room is left, so that they join no more than that.
- **Test.** `TestOnlyOneAppendOfABurstCrossesAQuota`, in `test/e2e`, which is marked.
