# A damaged snapshot beyond a gap keeps new replicas from starting

DB15, a hang. **Fixed.**

- **How it showed.** (a) A new replica dropped its state for the snapshot, failed, rebuilt and came to the gap again, for ever. (b) Replicas that had
  written it kept promising it, and wrote no other.
- **Cause.** (a) Damage beyond the first frame showed only once the state was gone, and was forgotten. (b) Nothing told the others.
- **Fix.** (a) At a gap, a replica in memory reads a snapshot through before it drops its state, and any replica tries a damaged one only once. (b) A
  stuck replica names the furthest snapshot that it could not use, and the others write a new one.
- **Tests.** `TestADamagedSnapshotBeyondAGapKeepsNoReplicaFromStarting`, in `replica`.
- **Cost.** At a gap, a snapshot is read twice.
