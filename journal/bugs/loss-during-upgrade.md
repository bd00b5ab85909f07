# During an upgrade, an accepted loss destroys returning copies and admits a deposed leader

Found by a model testing upgrades, a loss and a wrong answer. **Fixed.**

- **How it showed.** Beside nodes of `110b5a70`, [nothing was set aside](loss-deletes-returning-copies.md) if one of them answered `accept-loss` or held the copies. If one was the first sequencer after the gap, [a deposed leader appended](lost-end-admits-old-leader.md).
- **Cause.** Both fixes need every node's part, and the command did not wait for the cluster version.
- **Fix.** The client sends no loss to such a node, and a newer node refuses one while such a node is up. Otherwise the loss first raises the cluster version to 2.
  A node that returns with `110b5a70`, or wakes from a pause, then cannot load the metadata, and deletes nothing. Once upgraded, it sets its copies aside.
- **Attack.** A model testing the fix had a node of 0.2.0 answer at version 1, which accepted the loss and raised nothing. `Identify` now says what a node supports, and the client refuses that node too.
- **Rejected.** To ask for `upgrade confirm` first. That needs every node, and a loss is accepted because some are gone.
- **Tests.** `TestALossShutsBuildsOfVersion1OutThoughANodeIsDown` in `test/e2e`, and `TestNoLossAndNoResetIsSentToANodeFromBeforeRelease2` and `TestNoResetIsSentToANodeOf020AtClusterVersion1` in `client`. The node's refusal and the old node's return were run with `110b5a70` itself, and have no test.
- **Cost.** The nodes that are up must be upgraded while others are down, and none can go back to `110b5a70` afterwards. An older `switchyard` that reaches an old node is not stopped.
