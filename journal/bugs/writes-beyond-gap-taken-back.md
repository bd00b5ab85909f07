# Healthy replicas take acknowledged writes back, long after a loss that they had passed

DB4, a loss. **Fixed.**

- **How it showed.** A sealed segment was lost behind the replicas. (a) With two, a later restart of one made the other drop two acknowledged
  commands. (b) With three, one failed write to the store did the same.
- **Cause.** (a) Replicas beyond a gap heard of it only from one that was stuck there, and by then there was nobody to confirm a snapshot. (b) They
  tried one snapshot, and the stuck replica took their silence for absence.
- **Fix.** (a) A tail check gives the end of the last gap, and replicas write a snapshot at once if theirs lie before it. (b) They try again at every
  word from the stuck replica, and tell it to wait as long as two of them are there. Replicas inside a gap keep the others waiting through a failure
  of the store too.
- **Tests.** `TestARestartLongAfterALossThatTwoReplicasHadPassedCostsNothing` and
  `TestOneFailedSnapshotAfterALossThatThreeReplicasHavePassedCostsNothing`, in `replica`.
- **Cost.** New, optional fields in a tail check and in the messages between replicas. A replica at a gap waits for as long as the store is down.
