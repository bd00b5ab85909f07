# A replica that starts from a copy of another's snapshots has no cursor, and a trim destroys the database

Found by a tester of the clients, a loss. **Fixed.**

- **How it showed.** New replicas started from copies of two snapshots, of which the log had since been trimmed past the older. They served with no cursor. Once the old
  replicas were gone, a trim took all the writes since the copy.
- **Cause.** A replica asks for its cursor at the older snapshot, and took `TRIMMED` for success. That is right only if the cursor exists.
- **Fix.** It then sets the cursor at the trim point.
- **Tests.** `TestAReplicaWhoseOlderSnapshotIsTrimmedPastStillHasACursor`, in `replica`.
- **Cost.** None.
