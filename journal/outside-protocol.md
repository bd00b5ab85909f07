# A protocol from outside

- **Question.** What does a team need in order to ship a replication protocol of its own?
- **Answer.** An option on `cli.Main`, and a contract that says nothing of the built-in protocols. The example is a module of its own, on hashicorp/raft.
- **Status.** It stands.
- **Commits.** `5a40533`. The earlier example, on a bucket, is in `acf8db0`.

## The problem

An outsider could pass the conformance suite, but could run the result only by embedding a node, without the command line, `dev` or `verify`. `Placement` had gained `Generation` for `etcd`, and `Mirror` and `Log`
for the archive, while a new protocol had no field of its own. The archive's ownership was a public interface. And the example's test made only planned swaps, which pass with a seal that does nothing.

## The contract

| Option for a protocol's own data | Verdict |
|---|---|
| Put it in `Location` | A restore takes every location for an archive that it must remember, and the operator sees it |
| A map of strings | Placements are copied by value and treated as immutable, and a node holds one for each segment |
| **One string, `Private`** | Kept. `chain.Archived` and `metastore.EtcdPlacement` are the built-in protocols' formats |

These were weighed and not built. Ownership moved to `chain.Archive`, and `Failing` became optional, since only a protocol with members can say anything there.

`Members` and `Children` stay, with the members in a file of their own. Repair, zones and retirement work on them for any protocol, so they are Switchyard's vocabulary and not `quorum`'s. An outsider cannot use them,
since the nodes' disks are internal. Recovery still knows how `quorum` and `striped` lay their copies out on those disks.

## The example

Its Raft group runs beside the cluster, as a team's existing service would. Embedding it would have needed a data directory, ports and membership from the node: a second contract, for one example.
Its module path is outside Switchyard's, so the compiler refuses an import of anything internal. The binary's `main.go` has 18 lines.

| Check | Result |
|---|---|
| The conformance suite, with Raft's leader, a follower or all three stopped | Passes |
| Five processes under eight pipelined writers: swap, freeze the sequencer, kill the next one with Raft's leader, swap away and back, migrate | Passes; 47,405 entries in the first run |
| `verify --protocols quorum,raft --rate 2000 --duration 90s`, one run | 259,392 appends, 41 faults, 160 swaps, no violation |

Three bad seals were planted. One that returns zero stopped the log at the first failover. **One that is short by a batch, and one that does not seal, both passed at first:** whether either loses an entry
depends on what is in flight. The nodes' audit of seals does report them, so the test now looks at the status too, and failed on both.
