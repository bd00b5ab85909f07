# `--retain-bytes` bounds nothing while a log rolls before each checkpoint is whole

Found by a tester of the fixes, a full disk. **Fixed.**

- **How it showed.** With 200,000 keys, syncs of 20 ms and 6 MB a second, a log with `--retain-bytes 10MB` had 420 MB on each disk after 42 s, and was growing. So it was on 0.1.0.
- **Cause.** A checkpoint goes out in parts, one for each commit. Retention rolled each segment before that had ended, and a segment is dropped only once a later one has a whole checkpoint.
- **Fix.** No policy rolls a segment before its checkpoint is whole, as was already so for one that is full.
- **Tests.** `TestALogRollsForItsLimitOnlyBehindAWholeCheckpoint`, in `internal/control/repair`.
- **Cost.** Such a log's segments are as large as what it takes during one checkpoint.
