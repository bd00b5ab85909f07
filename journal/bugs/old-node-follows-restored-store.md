# A node that slept through a restore follows the new cluster's metadata

Found by a model testing the operator's tools, a wrong answer. **Fixed.**

- **How it showed.** With an own etcd, one node was frozen during a restore. When it woke it mirrored the new cluster's keys, told clients that a log which took appends was read-only, and wrote the new history into its manifest.
- **Cause.** Reads and writes depend on the store's identity. A watch did so only when it began.
- **Fix.** A watch ends before the write or the deletion that takes the identity away. The read that would begin the next one is then refused.
- **Tests.** `TestAWatchEndsWhenTheStoreBecomesAnotherClusters`.
