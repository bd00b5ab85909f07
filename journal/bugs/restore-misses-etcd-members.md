# After a restore, a new disk cannot reach the `etcd` members that are left

Found by [the stories of restores](../restore-stories.md), an outage. **Fixed.**

- **How it showed.** The founders of the `etcd` protocol's cluster were lost with the metadata store, and a member that had joined later survived. `status` advised `accept-loss`, which said that nothing was lost, and `migrate`, which could read nothing.
- **Cause.** A node on a new disk knows the founders, and finds later members in the nodes' records. A restored store's records name none until the cluster has had a majority.
- **Fix.** In a restored cluster, a node that reaches no majority tries every node.
- **Tests.** `TestARestoredNodeReadsFromEtcdMembersThatJoinedAfterTheFounders`, and story 11.
