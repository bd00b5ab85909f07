# Keys that were long idle kept every fresh one out of a node that was short of memory

Found later, a hang. **Fixed.**

- **How it showed.** Four logs shared a node's memory for deduplication, and each got a hundred keys in a window. After 23 windows every fresh key was `REFUSED`, for good, with an epoch or without.
- **Cause.** Two fixes met. A table may grow only while [the node has memory for it](deduplication-memory.md), but its idle names stayed until they took 8 MiB, and [their fingerprints](late-retry-lands-twice.md) for ever. At `--memory 8GiB` that takes about 60 logs that use keys.
- **Fix.** Each tick tells the table what the sequencer's node has room for, so every replica forgets the same. Idle names get half of what the table may have. The fingerprints of all logs get half of the tables' memory, and each log an equal share of that at least.
- **Tests.** `TestKeysThatAreLongIdleKeepNoFreshOneOutOfANodesMemory`, in `internal/log/sequencer`.
- **Cost.** About 6 bytes in each batch. On a node with many such logs, a principal needs epochs before its millionth key.
