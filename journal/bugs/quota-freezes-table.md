# Under a quota, a full deduplication table never empties

Found by a model testing the core and by a model reviewing the code, a hang. **Fixed.**

- **How it showed.** A log had a quota that it never came near, and a burst of idempotency keys filled its table. Every new key was then `REFUSED` for good. A larger `--dedup-bytes` did not help.
- **Cause.** The table's clock and limits move only by a tick, which rides in a batch. A log with a quota writes no batch for refusals, so that retries cannot fill the disks. A full table refuses the very appends that would have carried the tick.
- **Fix.** A cut in which the table was short of room is written with its tick alone. That happens at most once in a 64th of the window, or in a second if that is longer or the policy has changed.
  That alone left the table full if the log was handed over more often, as seed 783 showed. So a segment's first such tick comes after 100 ms, and the gaps grow fivefold.
- **Cost.** About 64 blocks of 4 KiB for each time that a table fills, which count towards the quota. Room comes back up to a 64th of the window late, which is nine seconds by default.
- **Rejected.** A tick for every refusal would let retries fill the disks, and one each second would take 2.4 MB of a quota with the default window.
- **Tests.** `TestAFullTableEmptiesUnderAQuota` and `TestAFullTableEmptiesUnderAQuotaThoughTheLogIsHandedOverOften` in `test/sim`. The simulator and `verify` had no quotas, and left `DEDUP_TABLE_FULL` out of every status.
  Both now end idle under a quota, where a new key must land. A cluster with a full table counts as healthy only in `verify`, and only while that table keeps taking new writers.
