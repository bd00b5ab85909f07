# A slow follower of a light log crashes its sequencer's node

A crash, in no release. **Fixed.**

- **How it showed.** In the simulator, with 20 appends a second and a follower whose disk took 15 ms more, the sequencer's node panicked within 3 s.
- **Cause.** The appender's check for congestion looked at the first batch that a member lacks. Until [limping followers were replaced](../degraded.md) it was asked only about a member that was behind.
  One that limps has every batch between two appends. That change's scenarios appended every 5 ms, so their follower never caught up.
- **Fix.** The check looks at that batch only if there is one.
- **Tests.** `TestALightLogLeavesAFollowerThatLimps`, in `test/sim`.
- **Cost.** None.
