# One node on an older copy of its directory loses acknowledged entries, and forks Raft

LIM1, a loss. **Fixed.**

- **How it showed.** n3 is down while n2's directory is copied. n1 and n2 go on. All stop, n2 gets the copy, and n1 starts last.
  After 100 acknowledged appends a tail check said 1, position 1 was given again, and nodes panicked on a forked Raft log.
- **Cause.** A node that had been down could *attest* for an absent one, so that two of three could resume after a power cut.
  But after that power cut n2 and n3 hold the same bytes as in the run above. One of the two runs must wait.
- **Fix.** Attestation is gone. A restarted member votes only once another member of each of its majorities has answered. A replica
  needs its quorum of witnesses, or its partners in the same seal. An incarnation now begins with the witnesses of the one before,
  so that four of five still resume if it dies before it has read the metadata store.
- **Tests.** `TestAnOlderDiskFromWhileOthersWereDownLosesNoEntry` and `TestAfterAPowerCutWithOneMachineLost`, in `test/e2e`.
  `TestAnOlderDiskFromWhileItsWitnessWasDownCutsNothingOff` and `TestFourOfFiveServeThoughAReplicaDiesAgainAsItStarts`, in `test/sim`, whose seeds now put a disk
  back to any moment. `verify --faults roll-back-unheard`. `spec/vouching.pml` breaks with `BUG_DOWN_NODE_ATTESTS`.
- **Cost.** Availability. Three or four nodes that all lose power and come back without one of a log's replicas or of the store's members wait for that machine,
  or for the `switchyard node vouch` that `status` names for each survivor. So do five that come back two short, and a restore
  without one machine under five nodes. On three nodes no protocol can avoid that. The counter's record loses a field, and keeps its version.
- **Attack.** Rollbacks and deaths in random order, [simulated and on real processes](../runs/sweep-after-older-disks.md), lost nothing. They found [a wait with no way out named](status-names-no-restore.md), and reading found [another](restarts-forget-witnesses.md).
