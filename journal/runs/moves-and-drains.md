# Faults in the middle of the balancer's moves

A tester who had written neither attacked [the balancer](../balancer.md) and drains. Until then, sealed copies had been moved for balance only in the simulator.

## On real processes

Five nodes ran on four cores of a busy machine, built with a window of 1 s and a least difference of 2 MiB. Three of them held 12 or 24 sealed segments of 1.25 MiB, and a second log took appends throughout.
Each fault came once a move was in the chain. The chain then had to stay unchanged for 12 s, and `status --wait` to return. Every entry was compared with what was sent, and again after two nodes had been killed (one, with zones or the defaults). The script was not kept.

| Fault | Runs | Result |
|---|---|---|
| The source, the target or a third holder is killed for longer than `--repair-after` | 3 | Every entry right, and at rest |
| One of those is wiped | 4 | The same |
| One of those has a batch overwritten in each of its copies | 4 | The same, but for one last read, below |
| The store is restored without a backup, with all disks or with the source's wiped | 2 | The same |
| A trim, and swaps to `striped` and `etcd` | 1 | The same |
| The target is drained and killed, and then a third holder is | 1 | The same |
| All nodes are killed, just after a move had ended | 1 | The same |
| No fault, in three zones | 1 | No segment had two copies in a zone |
| The defaults: a node joins three that hold 600 MiB each | 1 | Every entry right. One round moved 8 of 20 copies, and no second began within 12 s. The cores were overloaded, which may have paused the balancer, but that was not shown |

After damage to the source, the second log could not be read once the two nodes had been killed. They were two of its open segment's three replicas, so the script had asked for more than is promised. That run was not repeated.

In 12 of the runs a node was drained while the log was filled, and nothing moved until it was undrained.
A first version of the script did without that, and in three runs waited in vain for a move: in the two whose logs were read, the moves were over before it looked.

## By reading, and then with tests

- [A drain let a node stop that was needed](../bugs/drain-costs-a-majority.md), in three ways.
- [The balancer forgot a holder's zone](../bugs/balancer-forgets-a-zone.md).
- [A restart ended a retirement](../bugs/restart-ends-a-retirement.md).

Pins, the pause during an upgrade, a drain under wrong clocks and a drain of the `etcd` protocol's members were only read.
