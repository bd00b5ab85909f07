# With an own etcd, a second restore goes on from the keys that it was to replace

Found by a tester of the tools, a loss. **Fixed.**

- **How it showed.** A cluster had once been restored without a backup. Its etcd later went back, and the operator restored the nodes without deleting the keys, which only their logs had mentioned. They went on from the older state, and gave positions twice.
- **Cause.** The store said that a restore from that backup, or from none, was done. That was the first. And `metadata restore` had erased the marks that showed the store to have gone back.
- **Fix.** A restored node refuses an etcd that holds a cluster which it has left, and says to delete the keys. The documents say so too. A cluster counts as left only if the node's restore into it had ended, so a failed one can still be repeated.
- **The same kind.** With the embedded store, such a node rejoined the cluster that it had left, through a machine that had not been restored. It now waits.
  And a first `metadata restore` made a second forget that the directory had served a later cluster, so that it took `--store-lost` with an old file. `TestARestoreThatIsRepeatedStillKnowsThatTheLogsHaveGoneOn`, in `node`.
- **Tests.** `TestASecondRestoreDoesNotTakeTheKeysOfTheFirstForItsOwn`, in `test/e2e`, and `TestANodeDoesNotFallBackIntoAClusterThatBeganAsTheSameBackup`, in `node`.
- **Cost.** A single node that is restored again, after it has served the restored cluster, cannot rejoin it. Restore them all, or replace its disk once no log is recovering.
