# One flipped bit in one manifest makes a restore trim a log

Found by a tester of the core, a loss. **Fixed.**

- **How it showed.** `"trim":10` became `"trim":90` on one of five nodes. After a restore, positions 10 to 89 were trimmed.
- **Cause.** A rebuild takes the highest trim point of any manifest, and the file had no checksum.
- **Fix.** Its first field is a checksum of the rest. A node whose manifest fails that remembers nothing, and counts as a missing machine in a restore.
- **Tests.** `TestNoFlippedBitChangesWhatAManifestSays`, in `internal/recovery`.
- **Cost.** One field, which 0.1.0 ignores. A manifest that 0.1.0 wrote is taken on trust until the node's first start after the upgrade.
