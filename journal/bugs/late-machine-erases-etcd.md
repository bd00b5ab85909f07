# A machine that is late for a restore makes every node delete the `etcd` protocol's entries

Found by a tester of the core, a loss. **Fixed.**

- **How it showed.** A cluster that had once used `etcd` was restored on new machines, and a log there took 100 appends on `etcd`. An old machine was then restored and started, as `status` advised. Every member deleted its data.
- **Cause.** A backup lacks the record of the protocol's cluster, so a node that remembered a later one wrote that over the store's. The restored store had counted its generations from one again, so the old machine's retired first one passed for the end of the live one.
  And a node deleted its member's data whenever the record named another cluster.
- **Fix.** A node's memory replaces only a record that is retired, or is itself only *recalled*. No segment is placed on a recalled record until the store has made it its own, which it refuses while a chain names a later generation.
  A restored store counts generations from the time in seconds. Data is deleted only if this store has retired that very cluster. Any other stays under `etcd/`, and the node logs where.
- **Tests.** `TestAMachineThatIsLateForARestoreErasesNoEntriesOnEtcd`, in `test/e2e`.
- **Cost.** The record has two more fields. After a restore, the first new segment on `etcd` waits for the inventory and one more write. Data that was kept must be removed by hand, and no command reads it.
