# After a forced skip the older snapshot is useless, and a skip can stop every replica

Found by a tester of the clients, an outage. **Fixed.**

- **How it showed.** An entry between the two snapshots was skipped with `--force`. The replicas replayed from the first, wrote a third and deleted the first. Then one damaged byte in the third, or a second skip,
  stopped every replica. So did one skip of an entry that only a reader's cursor had kept, before both snapshots.
- **Cause.** The store kept the two newest, though the older had applied what was left out. And `Skip` looked only at the trim point, though a replica needs a snapshot from before the entry, or the whole log.
- **Fix.** While a correction lies between the two newest snapshots, nothing is deleted or trimmed, and the cursor stays at the oldest. Once the log is trimmed, `Skip` refuses a position before a store's cursor, `snapshots` or `snapshots.NAME`.
- **Attack.** `Skip` only read those cursors. It did not know one with another name, or see a damaged snapshot or one that was being deleted.
  A tester also skipped an entry from before every snapshot while the log was whole. It was then trimmed to one that was useless, and a second skip stopped the replicas.
- **Second fix.** `db skip --force` is gone, so the command skips an applied entry only if [the replicas have listed it](../verdicts.md). If any replica is known to have applied the entry and the log is not whole, `Skip` needs the stores.
  It reads back a snapshot from which the tail can be reached, or refuses. If the log is whole, it moves the stores' cursors back to hold it.
- **Tests.** Those in `replica/skip_fallback_test.go`, and `TestOnlyAListedCommandCanBeSkippedOnceItWasApplied` in `test/e2e`.
- **Cost.** After any correction, that of a loss too, the store and the log keep one snapshot's worth more until the next is due. A store that has no room for a fourth then takes no more, and the log is not trimmed, until it is given some. No format changes.
