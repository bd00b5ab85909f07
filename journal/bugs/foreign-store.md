# Nodes take another cluster's etcd for their own metadata store, and delete data on its word

STOR1, a loss. **Fixed.**

- **How it showed.** Machines that a restore had left out booted again, wrote to the restored cluster's store, and made its nodes delete their copies.
  One such machine stopped the repair of its copies for good. When the three initial members came back on empty disks, the other two deleted the last copies of the metadata and of the `etcd` protocol.
- **Cause.** The store's client believed whatever answered at its members' addresses. The `etcd` protocol's client compared cluster IDs, but only in the answer, when a write had been applied.
- **Fix.** The client knows its cluster as the one that has a member whose ID the node remembers, or has heard from a node of its own cluster. It then names that cluster in each request, which
  a member of any other refuses, and checks each answer and each event of a watch. The members' IDs were in `node.json` already, so existing directories need no change.
  `status` also called four voters healthy while the fifth had yet to start, which one of the tests relied on. It now waits.
- **Tests.** `TestMachinesThatARestoreLeftOutDeleteNothingOfTheRestoredCluster`, `TestAMachineThatARestoreLeftOutDoesNotStopTheRepairOfItsCopies`, and the two `TestTheLastMembers...`, in `test/e2e`.
  `TestAStoreNeitherReadsNorWritesAnotherCluster`, in `internal/meta/embedded`.
- **Cost.** One more request at a node's start, and a gRPC header that earlier builds ignore. A left-out machine that still runs 0.1.0 sends no header, and is not kept out.
