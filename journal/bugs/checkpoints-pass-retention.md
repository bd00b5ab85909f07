# `--retain-bytes` does not bound a log with many keys that is handed over often

Found by a tester, a full disk. **Open.**

- **How it showed.** With 30,000 idempotency keys and a limit of 512 KiB, a quiet log had 20 MB after 20 handovers. A policy rolls it likewise: with `--archive-after 1s` it grew by 14 MB in 25 s.
  A busy one on slow disks, handed over 60 times before any checkpoint was whole, had 29 MB, and kept that until more than its limit had been appended. Nothing is lost.
- **Cause.** Each segment begins with a checkpoint of the deduplication table, which [does not count](checkpoints-eat-retention.md) towards the limit, and goes only with its segment's entries.
  A whole one is taken off a segment even if that has only a part, so its entries may count as nothing. And no segment is dropped until a later one has a whole checkpoint.
- **What was considered.** No code was tried. To count checkpoints brings back that bug, which trimmed entries that were to be kept. To drop a checkpoint and keep its segment's entries would take a new format.
  To put a checkpoint off until the log has grown by as much needs none, since a segment may end without one. But a restart would then replay older segments, which may be in an archive that is out of reach.
  And the chain cannot tell a segment with no checkpoint from one with a part, so its entries would still count as nothing. Any fix needs a segment's end to record the bytes of its checkpoint.
- **Tests.** `TestALimitOnSizeBoundsAQuietLogThatIsHandedOverOften` and `TestALimitOnSizeBoundsALogThatIsHandedOverBeforeEachCheckpointIsWhole`, in `internal/control/repair`, are marked as expected to fail.
