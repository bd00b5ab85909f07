# A stalled download hangs a database replica

Found later, a hang. **Fixed.**

- **How it showed.** One download of a snapshot stopped with its connection open. A new replica, and one that had been trimmed past, both hung for over six minutes without a warning.
- **Cause.** The download had no deadline. The fix for [a hung store](hung-snapshot-store.md) had covered only listings and writes.
- **Fix.** The stores [end any call that makes no progress](../object-stores.md) for 30 s. The replica warns, and tries once more on a new connection before it turns to the older snapshot.
- **Tests.** Those in `blob/stall_test.go`, and `TestAStalledDownloadIsTriedAgain` in `replica`.
- **Cost.** The second download starts from the beginning.
