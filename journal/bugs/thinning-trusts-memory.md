# Lowering a log's replicas deletes the only intact copy

Found by a fault test, a loss. **Fixed.**

- **How it showed.** Four of a segment's five copies were damaged on disk. `swap --replicas 3 --yes` kept three of those, and deleted the intact one. Reads worked until the nodes restarted.
- **Cause.** Each copy that stays is read back first, but its node answered from the batches that it had lately written or read. The unit tests had a cache of 4 KiB, and a real node has 48 MiB.
- **Fix.** Each of those nodes first drops the copy's batches from memory. So do the nodes that are read before a move for balance ends, a replaced copy is deleted or a dead node retires. Other reads of the repairer still use memory, since that may hold the last intact batch.
- **Test.** `TestNoCopyIsGivenUpForOnesThatAreIntactOnlyInMemory` and `evict_test.go` in `internal/control/repair`.
