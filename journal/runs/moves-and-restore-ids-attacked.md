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

`TestAClusterComesBackAtOtherAddresses` timed out in one run of 33 after the fix. The next section has the likely cause.

## The second fix, checked

Another model then checked [the rule on witnesses' addresses](../bugs/replaced-machine-still-runs.md), in the same way. It found no fork, loss or stale tail, and two stalls.

| Run | Result |
|---|---|
| A throwaway program tries every order of receipts, promises and changes of address after one disk is copied, with two machines for each of four witnesses | None of 140,628 states lets the copy be vouched for while its original acknowledges. Without either half of the rule one does. It has no restarts, tail checks or `fast` commits, and did not finish for six witnesses |
| Two sites start each other's machines: on five nodes with TLS, and with the old machines restarted on five and seven nodes and on an own etcd | At most one side served each log |
| A rolling upgrade from 0.2.1 under load, then a host name in place of an IP address, then one move and two at once | No operator needed, and no log went over 0.7 s without an append or a tail check |
| Five pods keep their host names and change their IP addresses, with TLS | No operator needed, and no append waited over 1.4 s |
| Five disks are restored at new addresses | **No log on `quorum` or `striped` resumed.** Each node gave up its inherited witnesses while the store was small, and all were arrivals, so that change never finished. The node looked for arrivals only among its present witnesses, which were none. It now also looks among those that it would choose, and begins a new incarnation |
| `TestAClusterComesBackAtOtherAddresses`, five at a time on four cores | **Two runs of 30 never became healthy.** The leader added a learner at the address in its node's record, 30 ms before the node recorded its move. A learner has no name yet, so it was not redirected. The leader now uses the address at which it reaches the node |

Story 106's operator hides no loss: a restore that must be lossless still accepts none, and the audit of every held entry is unchanged.

Not run: disks that are copied after `metadata restore`.
