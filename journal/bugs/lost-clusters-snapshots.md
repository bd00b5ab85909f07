# A database passes over its snapshots if a restore's backup is older than the restore before

Found in a review, a loss. **Open.**

- **How it showed.** A cluster was restored, and its database wrote snapshots. Then every machine was lost, with the replicas, and the same backup was restored. Once the log's loss had been accepted, a new replica started empty, though the snapshots had every write.
  By reading, it goes on from an older cluster's snapshot if there is one, and does not start if the log is trimmed beyond those. It deletes none of them.
- **Cause.** A replica uses only the snapshots of its cluster and of that one's ancestors, [or it would take a rehearsal's](rehearsal-snapshots.md). Neither the backup nor any disk names the lost cluster.
- **Why it is open.** A rehearsal from that backup, followed by the loss of every live machine, leaves the same backup, empty disks and snapshots. So no replica can choose rightly by itself.
  It could wait for an operator to say whose they are. That takes a new command, and would also stop a database after each rehearsal that had left a snapshot. It has not been tried.
  A backup from after the restore names the cluster, and a replica that has kept running knows it.
- **Tests.** `TestADatabaseStartsAfterEveryMachineOfARestoredClusterIsLost`, in `test/e2e`, is marked as expected to fail.
