# Some restores with one machine missing wait until an operator gives entries up

A2.9, a loss. **Fixed.**

- **How it showed.** Simulator seeds, each of which added a case to [the guarantees](../../docs/guarantees.md#5-faults-cost-time-not-answers).
  The log stayed read-only until the machine returned, or until `accept-loss`, which moves its last entries to a file.
- **Cause.** In each case the remaining disks could not rule out that the missing machine held a later segment, or that an earlier restore had shown more than a seal would find.
- **Fix.** Six cases.
  - *One replica.* Two manifests name the node of each such segment before its begin is written. The log goes on unless the missing machine is named.
  - *Older entries are missing too.* The log still waits for those. But `accept-loss` now leaves its last segment alone, and a seal ends that once the older loss is accepted.
  - *An interrupted restore had copied the last segment elsewhere.* The next copies it back to a majority of its first placement, where the seal finds it.
  - *A second restore during an unfinished handover.* A restore puts the begin that it goes on from on a majority first, so the next cannot miss it.
  - *Two rival begins, of which the later ends the segment lower.* Before a restore without one machine goes on from a begin that is not known to have committed, two manifests record that choice, and the next restore keeps to it.
    A round that hears every node could choose otherwise, so the choice first goes into the recovering chain, by compare-and-swap. Between restores the higher epoch stands.
  - *A log that was never written.* Its first begin, had it committed, would be on a node that answers. So if no copy is found and no manifest has seen it commit, it goes on from position 0.
    Unless most nodes remember it, it is disabled first, since it may have been deleted.
- **No fix is possible** if the missing machine may really hold acknowledged entries that no other has: a log with one replica had just been announced there, or the last segment has no majority on the remaining disks.
  The disks that answer are the same whether or not it does. So are they for an unwritten log on `etcd` and one whose `etcd` has come back empty, and for two rival begins after a restore by 0.1.0, which recorded no choice.
  None of these breaks a promise: the log waits and gives no wrong answer, and the guarantees of 0.1.0 left each of them out too.
- **Tests.** In `test/sim`: `TestALogWithOneReplicaGoesOnWithoutAMachineThatHoldsNoneOfIt`, `TestALogWithOneReplicaDoesNotGoOnWithoutTheMachineThatItHasJustMovedTo`, `TestALogThatLacksOlderEntriesKeepsItsLastOnes`,
  `TestALogGoesOnWithAllThatAnInterruptedRestoreHadCopiedElsewhere` and `TestASecondRestoreWithoutAnotherMachineTakesBackNoEntry`. The seeds have lost their excuses for those, but make no log with one replica.
  Also `TestALogThatWasNeverWrittenGoesOnWithoutOneMachine` and `TestALogWithOneReplicaIsNotTakenForUnwrittenWithoutItsMachine`, there, and `TestALogGoesOnThoughAnEarlierRestoreMayHavePassedOverItsLastBegin`, in `internal/recovery`.
- **Cost.** A handover of a log with one replica first waits for two nodes to save their manifests, and fails while two cannot. Optional fields in manifests and in a recovering chain. A restore that has to choose takes one more round.
