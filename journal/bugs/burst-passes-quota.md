# A burst of small appends passes a quota by up to 256 KiB

Found by a model testing quotas, a broken promise. **Partly fixed.**

- **How it showed.** Only the append that crosses `--stored-bytes` should pass it. `switchyard append` put 261 lines of 1,000 bytes in a log with a quota of 64 KiB.
- **Cause.** [A writer joins its small appends](../../client/queue.go) into batches of up to 256 KiB, and [the meter](../../internal/log/metering/meter.go) admits a whole batch while there is any room.
- **Fix.** A client marks a joined batch as `divisible` while no other attempt at it may have landed. The log refuses such a batch if it would cross the quota, and [the writer sends its appends one by one](../../client/divide.go), under a new identity.
- **Rejected.** Telling writers how much room is left: the figure is stale for a writer that has been idle, or that shares its log. Joining nothing under a quota would cut small appends to a third of their rate.
- **Cost.** A writer makes a tail check and takes a new identity each time that it meets the quota with a backlog.
- **Second fix.** A joined batch whose earlier attempt had no answer must keep its token, so it cannot be divided. That follows a fault, or a refusal of the batch before it for its rate. Nor can a client of 0.2.0 divide one.
  A model testing the fix proposed to refuse those too. One of up to an eighth of the quota now waits until it fits, so a log may refuse it with up to 256 KiB still free.
- **What is left.** A larger one still crosses whole, which takes a quota of under 2 MiB. To refuse it could stop its writer for good in a log that is far from full. A refusal that is recorded, and so settles every attempt, has not been tried.
- **Tests.** `TestOnlyOneAppendOfABurstCrossesAQuota` and `TestOnlyOneAppendOfAResentBatchCrossesAQuota`, in `test/e2e`, and the conformance case `pipeline/quota`. `TestOnlyOneAppendOfAResentBatchCrossesATinyQuota` is marked.
