# A batch that was in the log failed with an error that matched `ErrStopped`

CLT5, a wrong answer. **Fixed.**

- **How it showed.** A Go writer's answers were lost, and it was cut off for longer than the deduplication window. The batches behind the one that got `EXPIRED`
  failed with "the outcome is unknown: the batch was not appended". A caller that sends stopped batches again appended them twice.
- **Cause.** The error for an unknown outcome wrapped its cause, so it matched `ErrStopped`, `ErrNoSuchLog`, `ErrUnauthenticated` or `ErrClosed` too.
  Each of those promises that the batch is not in the log.
- **Fix.** It no longer wraps its cause, and its text names the failure itself. Python's exceptions had one type already, and have the same text now.
- **Tests.** `TestABatchThatLandedIsNotReportedAsStopped`, in `test/e2e`.
- **Cost.** A caller that looked for the cause with `errors.Is` finds it only in the text, or in the next call's error.
