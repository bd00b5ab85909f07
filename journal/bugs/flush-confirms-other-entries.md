# A flush succeeds for new entries under a name that was used before

Found by a model testing the fixes to the clients, a loss. **Partly fixed.**

- **How it showed.** A name had appended 10,000 batches, and a second run sent 1,000 others under it. The flush succeeded, and none was in the log. In Go this came with [the fix to flushes](flush-hides-failures.md).
- **Cause.** The log keeps the digests of a writer's last 4,096 batches, and answers `ALREADY_LANDED` to any bytes under an older token. A flush took that for success, as [the command line did](rerun-confirms-other-lines.md).
- **Fix.** A flush returns `ALREADY_LANDED` while that is the latest answer. A true replay reaches the batches that the log compares, and another input that is as long fails there with `TOKEN_REUSED`.
- **What is left.** A replay whose newer batches all match counts as a true one. If it has changed only a batch whose digest is gone, that batch's own answer is `ALREADY_LANDED`, as a true one's is. Only a read of the log tells the two apart, as the command line does. That too is content if another writer has appended the same bytes.
  `TestAFlushDoesNotConfirmAnEarlyBatchThatHasChangedSinceTheFirstRun` is marked. A running digest of each named writer's batches is left to try.
- **Tests.** The conformance case `flush/replay`, which used to require the success.
- **Cost.** A true replay that flushes among the forgotten batches gets the error too. Its writer goes on.
