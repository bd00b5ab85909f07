# A swap that loses its new sequencer and most of its new replicas blocks every handover

A2.4, a hang. **Partly fixed.**

- **How it showed.** A swap records its successor on other nodes, and the new sequencer and a majority of those are lost before it begins. The open segment and the
  metadata store have their majorities, yet the log cannot fail over, roll or swap. `status` says that nothing shows whether the successor has taken over.
- **Cause.** A successor could be dropped only once it had been ended, which takes its majority or its sequencer. Its begin may have committed and answered appends, and only they would know.
- **Fix.** Such a successor now has *guards*: the open segment's nodes, as they run when it is recorded. It asks them as it writes its begin, and answers nothing until a majority has voted for it.
  Whoever cannot end it has them vote against it, and replaces it. Each votes once, in memory, and one that has restarted has no vote. If the vote fails, the next attempt has no guards.
- **What cannot be fixed.** Once the guards have voted for it, appends may be answered with no further message to any other node. The survivors see the same whether or not that happened, so they must wait, as for any segment that has lost its majority.
- **Still open.** Most guards restart too, before they are asked. No fix is possible without a write. Had they voted for it just before they restarted, every node that is left would hold the same bytes, and appends may have been answered.
  So each vote would have to be saved and witnessed first, in the guard's count or as a copy of its own. That was designed and not built. Most handovers to other nodes flee disks that are slow, hung or full, and
  would then wait for those very disks. And a mistake in it would give a position twice, where this takes five faults within milliseconds of a swap to cause a wait that `status` names.
  A vote in the metadata store was considered too, and not built. Every swap would then stop its log for as long as the store is silent, which takes only one fault. No fix has been tried.
  A successor also has no guards if the open segment had already stopped, or among nodes of another version.
- **Tests.** In `test/sim`: `TestALogFailsOverThoughASwapHasLostItsNewNodes`, `TestASuccessorThatItsGuardsHaveVotedAgainstNeverAnswers`, `TestASuccessorThatHasBegunIsNotVotedOut` and `TestASwapOutlivesItsGuards`.
  `TestALogFailsOverThoughASwapHasLostItsNewNodesAndItsGuardsRestart` is marked. In `spec/successor.pml` it is `GUARDS`.
- **A bug in the first fix.** Batches followed the begin during the vote. A protocol like `etcd` stores its commit point with those, so a restore that lacked some nodes showed the boundary of a successor that had been refused.
  Nothing follows the begin now until the vote is over: `TestNothingFollowsABeginDuringItsVote`. A sweep found it (seed 3619), once the simulator's auditor no longer counted a batch as committed during the vote.
- **Attack.** 120 episodes of kills, pauses, cuts, old disks and restores during 8,000 swaps, some beside nodes of 0.1.0. 18 successors were seen to be voted out, and nothing broke.
- **Cost.** A planned handover to other nodes makes one more call to each guard, beside the begin's, and appends that miss the begin wait for those calls. To vote before the begin was simpler, but added a round trip to the pause. If the guards are lost just then, it takes a second attempt, which needs the metadata store.
