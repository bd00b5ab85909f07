# A flush succeeds for new entries under a name that was used before

Found by a model testing the fixes to the clients, a loss. **Fixed.**

- **How it showed.** A name had appended 10,000 batches, and a second run sent 1,000 others under it. The flush succeeded, and none was in the log. In Go this came with [the fix to flushes](flush-hides-failures.md).
- **Cause.** The log keeps the digests of a writer's last 4,096 batches, and answers `ALREADY_LANDED` to any bytes under an older token. A flush took that for success, as [the command line did](rerun-confirms-other-lines.md).
- **First fix.** A flush returned `ALREADY_LANDED` while that was the latest answer. So a replay whose newer batches all matched still passed, though an early one had changed.
- **Fix.** A flush returns that error until every such batch has been compared. From cluster version 3 the table [sums the digests that it drops](../../internal/log/dedup/dropped.go), since the name's first batch and since the start of a pipeline.
  Each `ALREADY_LANDED` has its batch's part of the sum, and the last has the sum. A client only adds, so none needs the log's hash function. If the sums differ, the flush returns `TOKEN_REUSED`.
  The command line goes by that too, and reads the log only if no sum fits.
- **Attack.** A model testing the fix found that a run which had begun inside an earlier one could not be compared. Its first new batch now marks where it began.
  An independent writer got the sum of only its last forgotten batch, and now gets that of all. One that began above 0 still failed, so its batches now say where it began.
- **Rejected.** Mixing a client's running digest into each batch's own would call a true replay a reuse whenever it began at another number.
- **Tests.** `TestAFlushDoesNotConfirmAnEarlyBatchThatHasChangedSinceTheFirstRun`, `dropped_test.go` in `internal/log/dedup`, and the conformance cases `flush/replay` and `flush/later-run`.
- **Cost.** A true replay of forgotten batches gets the error too if it flushes among them, begins in the middle of an earlier run, or repeats a run from before version 3. Its writer goes on, and a resumed one flushes again.
  A named writer that has dropped answers takes 32 bytes more. New batches still land behind a changed one, since no single batch can be blamed.
