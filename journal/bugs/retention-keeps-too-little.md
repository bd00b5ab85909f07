# `--retain-bytes` keeps a fraction of what it says

Found by a tester of the tools, a loss. **Fixed.**

- **How it showed.** With small appends and syncs of 5 to 20 ms, `--retain-bytes 20MB` kept 4 to 8 MB and trimmed the rest. `--cursor-bytes` overruled a cursor as early.
- **Cause.** The estimate of a segment's space had 4 KiB of padding for each batch. But the batches that wait for one sync share a write, and so do those that repair copies.
- **Fix.** The estimate now only says when to look. Before it trims by size, the node asks the replicas how far their files are written, and counts the largest copy, up to the estimate. Without an answer it counts no padding.
- **Tests.** `TestRetentionBySizeKeepsThatMuchWhenBatchesShareWrites`, in `internal/control/repair`.
- **Cost.** A question to each replica for each segment, again after the sequencer has moved, and one a second for the open segment. Nodes of 0.1.0 do not answer, so during an upgrade a log of small appends may keep more.
