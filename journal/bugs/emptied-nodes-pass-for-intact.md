# Nodes that lost their disks and founded a new cluster pass for intact in a restore

Found by a tester of the tools, a loss. **Fixed.**

- **How it showed.** The initial members lost their disks and were started again, so they founded an empty cluster. In the restore that followed the log went on by itself, and gave positions twice.
  If a program had made a log of the same name in the empty cluster, that replaced the real one.
- **Cause.** A manifest says that its node lacks no copy, but not of which cluster. And nothing kept a restore without a backup from merging two clusters.
- **Fix.** `metadata restore` withdraws that claim from a directory that has no log, unless it is known to be of the backup's cluster. Restored nodes whose clusters have no ancestor in common do not join each other, and their logs say to move one side away.
  A directory that has logs and is not of the backup's cluster is refused even if the backup has none.
- **Attack.** With an own etcd that had been put back from a snapshot, the empty disks joined the same cluster, and lacked nothing by its older chains. There a manifest now has each node's disk, and a node that any other knows by a different one counts as lost.
- **Attack.** A tester of the fixes first gave the emptied nodes the empty cluster's own backup, and then the right one. The first restore had cleared the directory's cluster, so the second saw nothing.
  It now goes by the clusters that the directory has served. `TestAnEmptiedNodeCountsAsLostThoughItWasFirstGivenTheEmptyClustersBackup`, in `node`.
  A first run with no backup likewise let a directory with a namesake take a backup that has no logs. `TestABackupWithoutLogsIsForeignThoughARestoreWasFirstRunWithNone`, in `node`.
- **Attack.** On an own etcd that had been put back to before a log was made, a program made it again, and that empty one took the name. A restore now stops if it has such new disks, and two logs of one name of which neither was deleted.
  `TestALogThatWasMadeAgainOnAStoreThatHadGoneBackIsAnotherHistory`, in `internal/recovery`.
- **A bug of the fix.** With an own etcd, a node that had only been away while disks were replaced made those count as lost, so a restore with every machine advised `accept-loss`.
  Its word no longer counts if it has seen no later segment, and a node that has kept its disk knows the new one. `TestANodeThatWasOnlyAwayDoesNotMakeARepairedDiskCountAsLost`, in `internal/recovery`.
- **A race.** If one emptied node started well before the others, the restore found no log and accounted for it. The intact node then overwrote its record of that disk as it joined.
  A node now keeps those records until the restore has heard it too.
- **Tests.** `TestNodesThatHaveFoundedAnEmptyClusterStillCountAsLostInARestore`, `TestEmptyDisksThatHaveJoinedAnOlderEtcdStillCountAsLostInARestore` and `TestARestoreDoesNotPutTheLogOfAnotherClusterInThePlaceOfItsNamesake`, in `test/e2e`.
- **Cost.** Without a backup, a node that has been down since before the first log was made counts as a missing machine.
  With an own etcd, so does one whose disk was replaced while another node of the restore was down, if no third node that has kept its disk takes part: leave that other out.
