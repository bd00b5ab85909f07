# The balancer, and drains

**Problem.** Nothing evened the nodes out. After 200 GB the sequencer's node held 182 GB and a node that had joined late 8. One rolling restart of six nodes left the sequencers
of all 42 logs on two. And a clean stop of 40 s had the node's whole share copied elsewhere.

The worst latency of an append is what counts, and every handover pauses a log. So the aim was the least movement that is fair, not the fairest placement.
The options below were judged by argument and in the simulator. Only the chosen ones were built, and nothing has been timed.

## Sequencers

| Option | Outcome |
|---|---|
| Even out the number of logs, which the reports already carry | A thousand idle logs would outweigh the busy one, and an idle cluster would move |
| One coordinator that stores swap requests | A request shows in `status` as an unfinished swap, and competes with an operator's for the chain's one place |
| Each node gives to whichever looks lightest | Two givers pick the same node |
| All measure over the same windows of the clock, and each overloaded node computes the whole plan and does its own part | **Chosen.** A node with one busy log, or a light load, sends no message at all |

A node is overloaded if it is a fifth above both the mean and its own heaviest log. The second bound keeps small logs from being chased away from a large one for a gain of 1%.
A log moves only across a gap of one and a half times its weight, so each step lowers the sum of squares and noise cannot send it back. In the plan's test, 42 equal logs on one of six nodes take 34 handovers.

## Sealed copies

| Option | Outcome |
|---|---|
| Rotate the sequencer at each roll | It evens out only new data, and sends every client of the busiest log elsewhere every few seconds |
| Have each segment's caretaker decide, as for repair | All would choose the emptiest node at once, and overshoot |
| One node plans rounds from the [census](long-chains.md), and only records the moves | **Chosen.** The repairers finish them or call them off, so the planner may die at any time |

The plan's test starts with 280 segments on seven nodes, of which one has all and one none. It ends with each within a fifth of 120, in no more than the 160 moves that the fullest must make.
A repair trusts the new copy's sync, since it gives up nothing sound. A move for balance does, so it reads the new copy back first, which doubles what it costs of `--repair-rate`.

**What it leaves.** While the appends exceed 32 MiB a second, [only a gross imbalance is evened out](bugs/busy-cluster-stays-uneven.md). Single copies never move.
A round takes at most 16 segments from each node. Disks of different sizes get equal shares until one has half the other's room.

## Drains

A field in each node's record would have made the refusal a transaction over all records, and etcd allows 128 conditions. All drains share one key instead. Some node removes a drain when a majority
of the clocks have passed its end, so no other code compares times. A drained node reports itself as stopping, which already moved its clients and logs.
