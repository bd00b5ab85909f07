# A rehearsal's snapshot stops the live database, or silently replaces it

DB2, a loss, a wrong answer and a crash. **Fixed.**

- **How it showed.** A rehearsed restore was given the live snapshot store, and the live log later had a gap. If the rehearsal's snapshot lay beyond
  the gap, every replica stopped. If it lay inside, they restored it, and served the rehearsal's writes.
- **Cause.** A replica tried the snapshots of any cluster. Inside a gap no entry can contradict one, and a misfit was fatal.
- **Fix.** A restore records its ancestors: the clusters of the backup and of the initial members' directories, and their ancestors. A tail check
  names them, and a replica uses only their snapshots and its own cluster's. Where an ancestor is unknown, as after a restore from an archive alone,
  it takes another cluster's only if the store has no others. At a gap, a snapshot that does not fit no longer stops the replica.
- **Tests.** `TestADatabaseCrossesAGapAfterARestoreHasBeenRehearsed`, in `test/e2e`.
- **Cost.** A tail check, a backup and `node.json` each have a new, optional field. Upgrade the nodes before the replicas: an older node names no
  ancestors. Replicas that run through a restore now write as the new cluster, so the old one's snapshots stay until they are deleted.
