# Two copies of one past are promoted to the same generation

Found by a model testing the copies, a wrong answer. **Fixed.**

- **How it showed.** Two standbys of one log were promoted, or a promoted standby was restored from an earlier backup. Both logs had generation 10000. The leader of one appended to the other with its higher fence, and deposed the leader there.
- **Cause.** The new generation depended only on the past, which the copies share. So did the generation after an accepted loss, which also promotes a standby.
- **Fix.** The copy's random ID picks one of the next 4,194,301 multiples of ten million. The promotion's record carries the ID, so every node computes the same table. When a promoted copy loses its end, its sequencer picks again, and the segment records the result.
  Nodes of 0.2.0 would ignore the ID in the record, so it is written only from cluster version 3. Until then a promotion is as it was.
- **Cost.** Two copies cannot agree without a word between them, so one pair in four million still shares a generation. A generation grows by about 2 × 10^13 with each promotion in a line of copies, and passes 2^53, where JavaScript rounds numbers, after about 400.
  Nodes of 0.2.0 do not raise so high a generation when a loss is accepted, so [a copier sends them none](old-cluster-keeps-branched-generation.md).
- **Rejected.** A random 64-bit generation would not survive JSON, and generations must rise. Random low digits would disturb the counts of resets and promotions, on which plain writers and epochs depend. The time of the promotion is the same for two commands in one script.
- **Tests.** `TestNoTwoHistoriesShareAGeneration` in `test/sim`, and `branch_test.go` in `internal/log/dedup`.
