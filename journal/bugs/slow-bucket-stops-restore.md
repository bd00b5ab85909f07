# A restore to a time gives up at a slow bucket

Found by a model testing the copies, a refusal. **Fixed.**

- **How it showed.** `log restore --until` failed after 30 s at a bucket that took 8 s for each part. The listing of a backup that had been followed for weeks had the same deadline, for a restore and for a copier.
- **Cause.** The listing, the first part and the whole search shared one `--timeout`.
- **Fix.** Each call to a cluster has its own deadline. A call to the store has none, and fails once it makes no progress.
- **Tests.** `TestTheTimeoutDoesNotBoundAStoreThatMakesProgress`, in `test/e2e`.
- **Cost.** None.
