# `--retain-bytes` does not bound a log with many keys that is handed over often

Found by a tester, a full disk. **Partly fixed.** It remains for a log with an archive.

- **How it showed.** With 30,000 idempotency keys and a limit of 512 KiB, a quiet log had 20 MB after 20 handovers. A policy rolls it likewise: with `--archive-after 1s` it grew by 14 MB in 25 s.
  A busy one on slow disks, handed over 60 times before any checkpoint was whole, had 29 MB, and kept that until more than its limit had been appended. Nothing is lost.
- **Cause.** Each segment begins with a checkpoint of the deduplication table, which [does not count](checkpoints-eat-retention.md) towards the limit, and goes only with its segment's entries.
  A whole one is taken off a segment even if that has only a part, so its entries may count as nothing. And no segment is dropped until a later one has a whole checkpoint.
- **Fix.** A log with a limit on size writes a checkpoint only once it has grown by about twice the size of one. The segments in between have none, and say so in the chain, so their entries count in full.
  Their batches are those of a segment that ended before its checkpoint, which every reader and restore already knew. And a swap of such a log waits until a checkpoint that is being written is whole.
  The log rolls for a new checkpoint as soon as the last one is trimmed, archived or behind an accepted loss, and a change of protocol writes one too.
- **What lost,** by reasoning. To count checkpoints brings back [that bug](checkpoints-eat-retention.md), which trimmed entries that were to be kept. To drop a checkpoint and keep its segment's entries would take a new format.
- **Cost.** A sequencer with no table, as after a restart of all nodes, replays more segments. Those before the last hold under three checkpoints' worth of bytes.
- **What remains.** A log with an archive policy still has a checkpoint in each segment, or it could not restart while its archive was out of reach. Those leave the nodes' disks with their segments, and the archive grows by them.
  And a failover cannot wait for a checkpoint, so each one that interrupts a checkpoint leaves up to that much uncounted.
- **Tests.** In `internal/control/repair/checkpoints_test.go`. `TestALimitOnSizeBoundsTheArchiveOfAQuietLog` is marked as expected to fail.
