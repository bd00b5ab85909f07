# After a forced skip the older snapshot is useless, and a skip can stop every replica

Found by a tester of the clients, an outage. **Partly fixed.**

- **How it showed.** An entry between the two snapshots was skipped with `--force`. The replicas replayed from the first, wrote a third and deleted the first. Then one damaged byte in the third, or a second skip,
  stopped every replica. So did one skip of an entry that only a reader's cursor had kept, before both snapshots.
- **Cause.** The store kept the two newest, though the older had applied what was left out. And `Skip` looked only at the trim point, though a replica needs a snapshot from before the entry, or the whole log.
- **Fix.** While a correction lies between the two newest snapshots, nothing is deleted or trimmed, and the cursor stays at the oldest. Once the log is trimmed, `Skip` refuses a position before a store's cursor, `snapshots` or `snapshots.NAME`.
- **What is open.** `Skip` only reads those cursors. It does not know one with another name, or see a damaged snapshot or one that is being deleted. A correction that the replicas cannot carry out stops them, as before, and is mended by skipping it in turn.
  A tester also skipped an entry from before every snapshot while the log was whole. It was then trimmed to one that was useless, and a second skip stopped the replicas.
  No fix has been tried, for lack of time. `Skip` is given only the log, and would need the stores too.
- **Tests.** `TestASkipLeavesASnapshotToFallBackOn` and `TestASkipFromBeforeEverySnapshotIsRefusedIfTheLogIsNotWhole`, in `replica`. `TestASkipStopsNoReplicaForWantOfASnapshot` is marked as expected to fail.
- **Cost.** After any correction, that of a loss too, the store and the log keep one snapshot's worth more until the next is due. A store that has no room for a fourth then takes no more, and the log is not trimmed, until it is given some. No format changes.
