# An idle log blames a follower that has recovered, for ever

A wrong penalty, in no release. **Fixed.**

- **How it showed.** In the simulator a follower that was alone in its zone [limped](../degraded.md) for a second, and then the log went idle. Within a minute that healthy node had the longest backoff, of 512 s.
  So the sequencer's node made it the last choice for every segment, and its balancer held it suspect.
- **Cause.** Only a prompt answer ended the verdict, and an idle log has no answers. The controller charged the node again whenever a backoff ended.
- **Fix.** The verdict lapses a second after the last late answer. The next late answer brings it back.
- **Tests.** `TestAFollowerThatLimpedIsNotBlamedAgainByALogThatHasGoneIdle`, in `test/sim`.
- **Cost.** None.
