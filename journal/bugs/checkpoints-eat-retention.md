# `--retain-bytes` rolls a quiet log for its own checkpoint, and trims all but its last seconds

Found by a tester of the tools, a loss. **Fixed.**

- **How it showed.** After 24,000 appends with idempotency keys, a log with `--retain-bytes 2MB` kept 3 of its last 50 entries, of 8 bytes each.
- **Cause.** Each segment begins with a checkpoint of the deduplication table, here 800 KiB. That alone was a quarter of the limit, so the log rolled every second, and the checkpoints pushed the entries out.
- **Fix.** A checkpoint of more than 4 KiB counts neither towards a roll nor towards a limit. The chain records its size when the segment before it gets its date.
- **Tests.** `TestCheckpointsPushNoEntryOutOfALimitOnSize`, in `internal/control/repair`.
- **Attack.** The first fix began at 64 KiB, so a limit of 200 KB still kept only seconds.
- **Cost.** An optional field in the chain. A log takes a checkpoint for each segment on top of its limit, so one that is quiet grows with each handover, and with each roll for `--archive-after`. `--retain-age` bounds that. The checkpoint after a segment that 0.1.0 dated still counts.
