# Replicas witness each other, so a commit may rest on three nodes

Found by a model reviewing the commit rules, a loss. **Fixed.**

- **How it showed.** A table of every way in which one batch can meet some faults had `witnessed` lose an entry on five nodes: all lose power, two disks lose their last write, and a third node stays away. No node had been late. A script on real processes passed, because it left the choice of witnesses to chance.
- **Cause.** A replica asked four witnesses and went on after any two. Its fellow replicas could be those two, so only three nodes had heard of an acknowledged batch. The seal rightly does without one node, and the other two had forgotten.
- **Fix.** A replica [waits for a third witness](../../internal/cluster/vouch/third.go) while there is one that answers, so its count is on four disks. No message or format changed. In a half-upgraded cluster, a commit has the new protection once the replicas that acknowledge it are upgraded.
  The seal needed no change: a restarted node already waits until it has tried every other, and any of them can refute it.
- **Why the checks missed it.** `commit.pml` had the witnesses as one flag, "in reach", and `witness.pml` had one older disk. No scenario made two witnesses slower than the replicas.
- **Tests.** `test/sim/third_witness_test.go` forces the choice on one, three and five replicas, on `striped` and on seven nodes, and bounds what failing witnesses cost. `TestTwoOlderDisksAndAnAbsentReplicaLoseNoEntryAfterAllAreKilled` in `test/e2e` forces it on real processes. The model is `spec/third.pml`.

## Which witnesses

| Rule | In the model |
|---|---|
| Any two, as before | Loses on the three replicas |
| Two, of which one is outside the replicas. This was the review's proposal | Still loses. Two replicas and one outside node are three nodes too |
| The two outside the replicas, or else any three | Loses if one of those two and a replica go back, the other is wiped, and the second replica answers as a witness but misses the seal. It also needs the placement in every append |
| **Any three** | Holds. One of them is always outside a segment of three replicas |
| All four | Not modelled. Every pause of any node would be a pause of the log |

## While one answers

Three nodes of five must still serve, so the third witness cannot be required. A replica does without it only if each witness that lacks the count is in one of these states.

| State | What the appends wait for |
|---|---|
| The cluster has found it lost, its link is down, or its disk counts as failed | The verdict that a failover waits for, and up to 5 ms |
| It has refused the count, or answered from another disk | That answer |
| It has kept an acknowledgement waiting for 100 ms, or for six of the replica's own fsyncs if those are longer | That long, once. It is awaited again when it answers in time, or has no request left |

On five nodes one such witness costs nothing, since three others remain. On more, the replica first turns to witnesses that it had not asked. The 100 ms are counted in steps of the replica's own loop, so that its own pause does not use them up.

The price is the third receipt and not the second. If only three nodes are near each other, an append now waits for a far one.

## What remains

Two older disks lose an entry only if every node that heard of it has gone back or is absent. With one absent node, that needs the other two to have been away at the commit (`AWAY=2`). No rule that commits on three nodes of five and resumes on four can keep that entry.
With two absent nodes, it needs a third replica that missed the batch, as after a power cut (`ABSENT=2`). [The guarantees](../../docs/guarantees.md#empty-and-older-disks) list both.

## What it costs

Five nodes shared 32 cores of an AMD EPYC and one disk. Each build ran three times, by turns, and every run is listed, in ms. The commands were `bin/benchmarks -scale 0.25 -warmup 2s light` and `bin/benchmarks -warmup 4s -phases calm,kill,freeze twelve`. No run had a violation.

| | 0.2.1 | With the third witness |
|---|---|---|
| 1,000 a second: p50 | 3.81, 3.87, 4.16 | 4.54, 4.51, 3.68 |
| p99; the nodes' cores | 6.43, 6.34, 6.94; 4.38, 4.45, 4.32 | 7.14, 7.58, 6.91; 4.24, 4.42, 4.37 |
| 150,000 a second from twelve writers: p50 | 9.09, 8.26, 6.85 | 8.64, 7.90, 8.03 |
| p99; the cores that the host withheld | 15.7, 14.1, 10.3; 0.93, 0.32, 0.01 | 15.0, 11.8, 13.7; 0.44, 0.06, 0.06 |
| The worst append, with the sequencer killed | 46.9, 40.1, 35.7 | 41.4, 46.1, 37.0 |
| With the sequencer frozen | 46.8, 42.1, 40.7 | 44.8, 39.8, 41.2 |

The light median rose by 0.6 ms, though the ranges overlap. At peak the host's noise is larger than the difference, and the quietest runs suggest about 1 ms. Failovers did not change. The highest rate, and a second failing node, were not timed on real processes.
