# A database passes over its snapshots if a restore's backup is older than the restore before

Found in a review, a loss. **Fixed.**

- **How it showed.** A cluster was restored, and its database wrote snapshots. Then every machine was lost, with the replicas, and the same backup was restored. Once the log's loss had been accepted, a new replica started empty, though the snapshots had every write.
  By reading, it goes on from an older cluster's snapshot if there is one, and does not start if the log is trimmed beyond those. It deletes none of them.
- **Cause.** A replica uses only the snapshots of its cluster and of that one's ancestors, [or it would take a rehearsal's](rehearsal-snapshots.md). Neither the backup nor any disk names the lost cluster.
- **Fix.** A rehearsal from that backup, followed by the loss of every live machine, leaves the same backup, empty disks and snapshots. So the replicas [wait for the operator](../reading-back.md#whose-a-snapshot-is), who answers with `switchyard db snapshots`.
  A cluster that cannot name the one that it was restored from used to take the store's snapshots if they were all of one cluster. It now asks too.
- **Tests.** `TestADatabaseStartsAfterEveryMachineOfARestoredClusterIsLost` in `test/e2e`, and those in `replica/origin_test.go`.
- **Cost.** If a rehearsal has left snapshots in the live store, a real restore takes one more command. A replica of `110b5a70` neither asks nor reads the answer.
