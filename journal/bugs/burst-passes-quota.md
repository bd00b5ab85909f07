# A burst of small appends passes a quota by up to 256 KiB

Found by a model testing quotas, a broken promise. **Partly fixed.**

- **How it showed.** Only the append that crosses `--stored-bytes` should pass it. `switchyard append` put 261 lines of 1,000 bytes in a log with a quota of 64 KiB.
- **Cause.** [A writer joins its small appends](../../client/queue.go) into batches of up to 256 KiB, and [the meter](../../internal/log/metering/meter.go) admits a whole batch while there is any room.
- **Fix.** A client marks a joined batch as `divisible` while no other attempt at it may have landed. The log refuses such a batch if it would cross the quota, and [the writer sends its appends one by one](../../client/divide.go), under a new identity.
- **Rejected.** Telling writers how much room is left: the figure is stale for a writer that has been idle, or that shares its log. Joining nothing under a quota would cut small appends to a third of their rate.
- **Cost.** A writer makes a tail check and takes a new identity each time that it meets the quota with a backlog.
- **What is left.** A joined batch whose earlier attempt had no answer must keep its token, so it cannot be divided. Nor can one from a client of 0.2.0. To refuse it would stop for good a writer whose batch is larger than the quota, so it still crosses whole.
  A refusal that is recorded, and so settles every attempt, has not been tried.
- **Tests.** `TestOnlyOneAppendOfABurstCrossesAQuota`, in `test/e2e`, and the conformance case `pipeline/quota`. `TestOnlyOneAppendOfAResentBatchCrossesAQuota` is marked.
