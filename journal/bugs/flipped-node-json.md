# One flipped bit in one `node.json` erases the `etcd` protocol on all nodes

Found by a tester of the core, a loss. **Fixed.**

- **How it showed.** On one stopped node of five, `"generation": 1` became `3`. Once it had started, the other four deleted their members' data.
- **Cause.** The file had no checksum, and [one node's memory replaced the store's record](late-machine-erases-etcd.md).
- **Fix.** The file ends with a CRC. A node whose file fails it does not start, and says how to start it as a new node that keeps its copies.
  Of its other small files, the counters and a staged backup have checksums, and a wrong `identity` or `owner` only gives the node a new identity or stops it.
- **Tests.** `TestNoFlippedBitChangesWhatADataDirRemembers`, in `node`.
- **Cost.** One more field, which 0.1.0 ignores. The file is unchecked at the first start after the upgrade, and can no longer be edited by hand.
