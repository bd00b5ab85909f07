# New addresses

- **Question.** How does a cluster come back when every machine has another address?
- **Answer.** A member belongs to its node's name. The nodes find each other through `--join`, call each member where its node is now, and then record that through Raft.
- **Status.** It stands, but a member now keeps its vote across a move only on an operator's word, since [its old machine may still run](bugs/replaced-machine-still-runs.md).
- **Commits.** `4914d36`.

A member's address is in its cluster's Raft log, and a node's is in the metadata store. Changing either takes a majority, which takes addresses that work. A node did not even recognise
its own membership at a new address, so `status` blamed its directory. The `etcd` protocol's cluster has the same problem, and holds entries.

| Option | Verdict |
|---|---|
| Back up the metadata from a member, and restore it at the new addresses | Needs the operator's word that the backup is the latest, and does nothing for the `etcd` protocol |
| etcd's `--force-new-cluster` on one member | Loses whatever only the other two had committed, unless the operator picks the right one |
| Rewrite the addresses in each member's files | They are in the snapshot, the database and the log, which all members must agree on |
| **Call the members elsewhere, and then change the addresses as usual** | No vote changes, and disks are vouched for as after any restart. It needs etcd's transport, which is reached by reflection |

A node takes only another node's own word for a new address, from its card or as it connects, and only while no node of that name answers. What third nodes say is merely where to ask. So addresses
need no versions, and one address in `--join` is enough. The word holds until that node's record changes. The records cannot simply win, because they are stale when the store first answers again.

Two things in etcd needed care, both found by reading it. It refuses an address that another member has, so machines that trade addresses would wait for each other for ever; one of them first gets an address that leads nowhere. And
an update forgets that a member is a learner, so learners are not updated.

The simulator has no addresses, and `verify` does not change them: the check is
`TestAClusterComesBackAtOtherAddresses`, and the runbook itself, which runs with TLS.
