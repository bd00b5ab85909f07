# An accepted loss lowers the generation of a promoted copy

Found by a model testing the copies, a wrong answer. **Fixed.**

- **How it showed.** Copies of a promoted log were promoted, and lost the segments with their promotions. After `accept-loss` half of them had lower generations than before, and writers without a fence got `FENCED`.
- **Cause.** Since [promotions were set apart](promotion-reuses-generation.md), a generation may be far above the positions. The next one was counted from what had survived, which might be nothing.
- **Fix.** Before a standby takes a much higher generation or epoch, the node stores that in the log's metadata. A lost promotion is made again from there, and the log then passes every generation that the promotion could have picked.
- **Rejected.** A record of the promotion itself in the metadata would make a failover wait for the metadata store, and could not be made in the same step.
- **Test.** `TestACopyThatLosesItsEndGoesBeyondEveryEarlierGenerationAndEpoch`, in `test/e2e`.
- **Cost.** A field in the metadata, from cluster version 3. An import waits for one write there after its source has been promoted or has lost its end, and once in 10^10 epochs. A lost promotion adds 4 × 10^13 to the generation.
