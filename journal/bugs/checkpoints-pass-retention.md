# `--retain-bytes` does not bound a log with many keys that is handed over often

Found by a tester, a full disk. **Partly fixed.** It remains for a quiet log.

- **How it showed.** With 30,000 idempotency keys and a limit of 512 KiB, a quiet log had 20 MB after 20 handovers. A policy rolls it likewise: with `--archive-after 1s` it grew by 14 MB in 25 s.
  A busy one on slow disks, handed over 60 times before any checkpoint was whole, had 29 MB, and kept that until more than its limit had been appended. Nothing is lost.
- **Cause.** Each segment begins with a checkpoint of the deduplication table, which [does not count](checkpoints-eat-retention.md) towards the limit, and goes only with its segment's entries.
  A whole one is taken off a segment even if that has only a part, so its entries may count as nothing. And no segment is dropped until a later one has a whole checkpoint.
- **Fix, for the busy log.** A swap of a log with a limit on size waits until the open segment's checkpoint is whole, as a roll already did. A failover cannot wait.
- **What failed, for the quiet log.** In `e978de50` such a log wrote a checkpoint only once it had grown by about twice the size of one, and a sequencer with no table replayed from there. That bounded the log, unless it had an archive.
  But it broke promise 6, since the log then needed an old segment in order to take appends. With eight nodes, a tester stopped the three that held that segment and restarted the rest, and the log did not serve.
  A reviewer also found that it went on relying on a checkpoint of which a part had been given up. It was removed.
- **What was considered.** To omit checkpoints only while the segments stay on the same nodes would help few clusters of more than three. To count checkpoints brings back the bug that trimmed entries which were to be kept.
  What is left is to drop a checkpoint and keep its segment's entries, which takes a new format. That has not been tried: a sealed segment would have to be written again with other batches, and restores, archives and the next segment's description all rely on those never changing but at an accepted loss.
- **Tests.** `TestALimitOnSizeBoundsALogThatIsHandedOverBeforeEachCheckpointIsWhole`, in `internal/control/repair`. `TestALimitOnSizeBoundsAQuietLogThatIsHandedOverOften` is marked as expected to fail.
