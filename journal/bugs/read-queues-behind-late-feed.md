# Followers fall behind while a replica with a weak link feeds them

Found by the simulator, a slowdown. **Fixed.**

- **How it showed.** `TestAWeakMachineGetsLessToSend` failed after an unrelated change had shifted its timing. With other seeds it failed in 10 runs of 24, with readers up to 177 ms behind.
- **Cause.** A batch that the feed had not brought in time was read from the very replica that owed it, so the read queued behind the late batches. Only that read showed the replica to be slow, and every node tried it again half a second later.
- **Fix.** [A missed batch counts as a slow answer](../../internal/loglets/quorum/feed.go) from the feed's source, so the read and the feed go to another replica at once. The readers were then at most 20 ms behind with 28 seeds of 30. With the other two they were still about 100 ms behind.
- **Tried.** To forget which batches were due whenever the source changed left 6 seeds of 24 at 100 ms or more, since the first batch from a source that is tried again is the one that is late.
- **Cost.** One late batch moves a node's feed to another replica for half a second, which may be in another zone.
- **Test.** `TestAWeakMachineGetsLessToSend` in `test/sim`, unchanged.
