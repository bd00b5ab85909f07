# Moved disks and restore IDs, attacked

A model that had written neither fix ran real processes, each in a network namespace of its own. In the runs with moves, clients appended and checked tails on both sides, on `quorum` under both commit rules, `striped` and `etcd`.
The record was checked for positions that were acknowledged twice and for stale tails, and after plain moves for lost entries too.

| Run | Result |
|---|---|
| Five nodes in two sites, each of which starts a machine of the other | **A fork and stale tails**, with the embedded store and an own etcd. [Fixed](../bugs/replaced-machine-still-runs.md) |
| Copies beside a site that is cut off: on seven nodes with either store, on three with an own etcd, and on five whose old machines run 0.2.1 | At most one side served each log |
| Three and five nodes move in turn, with `status --wait` between. Two of five move in a power cut, or in pairs on an own etcd | Nothing lost, and no operator needed |
| Five nodes move in turn, each as soon as the last is ready | The third move stops the store, and `status` asks for a vouch. A node is ready before it votes again |
| Two of a segment's three replicas move, beside three nodes of 0.2.1 | The segment waits for a vouch, since those witnesses cannot shut an old machine out |
| The steps of 0.2.1, with no ID, on five nodes | The two later nodes are refused. Following the error loses nothing |
| Two IDs race on an empty own etcd | One wins, and the other's disk is told its ID |
| A disk is late for a restore that 0.2.1 made on an own etcd | **It was told to make a new ID.** It is now told the restore's |
| Story 106 of `test/restores` | No loss. A stripe's only copy was on an older disk that came late, and was refused and kept. The story's operator ignored the advice that followed, and now takes it |

`TestAClusterComesBackAtOtherAddresses` timed out in one run of 33 after the fix, on an overloaded machine. Its output was not kept, so the cause is unknown.

Not run: TLS, a host name whose IP address changes, and disks that are copied after `metadata restore`.
