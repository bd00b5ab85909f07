# A rolling upgrade stops a replica of 0.1.0 that was away for three seconds

Found by a tester of the fixes, an outage of one replica. **Fixed.**

- **How it showed.** One of three replicas was paused. The others wrote a snapshot and were upgraded. When it went on, it stopped at a command that "needs a newer version".
- **Cause.** `AllUpgraded` went by the reports that a replica had read since it started. It forgot those before a snapshot, and a durable replica forgot all at each restart.
- **Fix.** What a replica knows of older ones goes into its applied position, and into the message that announces its snapshot. A state that comes without that, or from an older version, counts as an older replica's report.
- **Tests.** `TestAReplicaThatStartsFromASnapshotAllowsForOlderOnes` and `TestADurableReplicaRemembersOlderOnes`, in `replica`.
- **Cost.** Two optional fields in each. After a start from an older version's state, new commands wait for 64 checks even if every replica is upgraded. So they do if a snapshot's announcement was lost, at most until an informed replica's next.
