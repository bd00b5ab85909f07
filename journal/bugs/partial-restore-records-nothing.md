# After a restore without one machine, no new disk or retirement is recorded

Found by a tester, a loss. **Fixed.**

- **How it showed.** A restore left a dead machine out, and nobody retired it. A node was then added, retired or given a new disk.
  The next restore, with every live disk, stayed read-only, and `accept-loss` took acknowledged entries out of the log.
- **Cause.** A restore does not end while a node is silent, and until its end manifests recorded neither disks nor retirements. So the next counted each such node as a second missing machine.
  That guard has a reason: the silent node may have a log that nobody else knows of, with more of it on a disk that was lost.
- **Fix.** Once no log is recovering, the restore's record names the nodes that have not answered from an intact disk. The guard holds only for those, since any other has shown that it had nothing of such a log.
  And each change to that record, its end too, has the manifests saved at once.
- **Tests.** `TestARestoreKnowsOfTheDisksAndRetirementsSinceOneThatLeftAMachineOut` and `TestADiskThatARestoreNeverHeardCountsAsLostWhileAMachineIsLeftOut`, in `test/sim`.
- **Cost.** Two optional fields in the store. If a restore lacked two machines, and one is back on an empty disk, that disk still counts as lost until the other returns or is retired.
