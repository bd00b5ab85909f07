# With an own etcd, a new disk does not know which cluster was restored

Found by a tester of the tools, a hang leading to a loss. **Fixed.**

- **How it showed.** After a restore a node got a new disk. A database replica that asked that node took the old cluster's snapshots for a rehearsal's, did not start, and advised deleting them.
- **Cause.** The list of ancestors was only in `node.json`. With the embedded store a new node gets it with the charter, and with an own etcd it got only the cluster's ID.
- **Fix.** A node puts its ancestors in that etcd before it registers, and reads the others' then and whenever the nodes change.
- **Tests.** `TestANewDiskLearnsFromWhichClusterAnOwnEtcdWasRestored`, in `test/e2e`.
- **Cost.** A key, `switchyard/ancestors`, and a read at each start.
