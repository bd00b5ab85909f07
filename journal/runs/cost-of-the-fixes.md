# What the fixes after 0.1.0 cost

These runs are from before [the data path was rebuilt](../headline-bottleneck.md).

On five nodes or more, an append now waits for three fsyncs in series where it waited for one, so that [no rollback of one disk can lose it](../bugs/disk-loses-last-writes.md). That about doubles its latency.
These are three runs of each build, by turns on one virtual machine with 32 cores and one disk, at 150,000 appends a second of 1 KB with twelve readers. Times are in milliseconds. In the runs in italics the host was far short of processors.

| One writer, five nodes (`make bench ARGS=handovers`) | 0.1.0 (`66ff66f`) | With the fixes (`b48b7c8`) |
|---|---|---|
| Calm: p50 | 3.1, 3.0, 3.1 | 6.8, 6.7, 7.0 |
| Calm: p99 | 5.4, 5.0, 5.1 | 12, 11, 12 |
| The worst of three swaps | 43, 11, 16 | 20, 17, 19 |
| The sequencer is killed; frozen | 67, 22, 24; 24, 22, 21 | 36, 33, 35; 27, 26, 41 |
| The nodes' CPU for an append, in µs | 40, 39, 40 | 50, 49, 49 |

| 60,000 clients, nine nodes (`make headline`) | 0.1.0 (`66ff66f`) | With the fixes (`b48b7c8`) |
|---|---|---|
| Calm: p50 | 17, 12, 11 | 28, 29, 27 |
| Calm: p99 | 92, 56, 109 | 89, 89, 83 |
| The worst latency of the median swap | 76, 71, 51 | 139, 132, 105 |
| The sequencer is killed; frozen | 1,511, 455, 324; 761, 575, 456 | 456, 591, 370; 421, 975, 385 |
| All nodes are frozen for 5 s: seconds until the backlog is gone | 14, 7.7, 14 | 17, 32, 22 |
| The readers' p99 lag after that | 25,428, 15,401, 25,166 | 618, 243, 93 |

Every append was acknowledged and read back. The highest rate was not measured again.
A backlog now takes about twice as long to go, and the readers keep up meanwhile. Each of the six runs with 60,000 clients had one or two handovers that nobody had asked for.

| The same with TLS and access tokens (`ARGS=-secure`) | 0.1.0 (`66ff66f`) | With the fixes (`5228412`) |
|---|---|---|
| Seconds for all clients to connect | *30*, 18, 19 | 20, 18, *19* |
| Calm: p50; p99 | *243*, 55, 51; *7,373*, 279, 199 | 77, 67, *82*; 242, 259, *418* |
| Calm: the readers' p99 lag | *19,661*, 3,719, 7,406 | 1,020, 498, *1,589* |
| The sequencer is killed; frozen | *3,808*, 1,150, 636; *14,170*, 3,282, 2,135 | 6,818, 1,390, ***56,753***; 2,773, 10,801, not reached |
| All nodes are frozen for 5 s: seconds until the backlog is gone | *46*, 18, 12 | 51, **over 60**, not reached |
| The readers' p99 lag after that | *89,653*, 45,613, 43,778 | 922 in the first run |
| The best rate, in thousands a second | *189*, 166, 207 | 160 in the first run |

**With TLS that load is all that this machine can carry, and two of the three runs with the fixes failed**, because a backlog had not gone after a minute. All clients connected, and every append was acknowledged and read back in the end.
The likely cause was not isolated: 0.1.0 made room by letting its readers fall further and further behind, whereas [they now keep up](../bugs/reader-never-catches-up.md), which leaves about 10,000 appends a second for a backlog. Give such a load more cores than 32 for nodes and clients together.
In the simulator [a like backlog now goes](../bugs/backlog-drains-slowly.md) within 25 s, on links that are 95% full. These runs are of an earlier build.

## Before the fixes

**The rest of this page is of 0.1.0, and has not been measured again.** These are three runs each of `8bca06a`, all listed, in milliseconds. The load is 150,000 appends a second of 1 KB with twelve readers, open loop and with default settings. Each entry is synced on two of three replicas,
and all were read back with no violation. The nodes and the load shared one virtual machine with 32 cores and one disk, so there was no real network. **Many targets are missed**, and those figures are bold.

| Twelve writers, five nodes (`make bench ARGS="-load-flags '--clients 12' calm failovers"`) | Measured | Target |
|---|---|---|
| Calm: p50; p99 | 2.7, 2.9, 2.8; **5.1, 6.0**, 5.7 | As `7b2e298`: p99 4.9, 5.7, 7.5 |
| The nodes' CPU for an append, in µs | 53, 54, 53 | As `7b2e298`: 54, 56, 53 |
| Maximum throughput, with four writers, in thousands a second | 536, 525, **470** | As `7b2e298`: 536, 496, 597 |
| The sequencer is killed, frozen or cut off: the median of nine; the worst | **30, 33, 31**; **69, 49, 51** | Calm + 20; calm + 35. Calm is 9 to 10; 10 to 20 |
| The same, just after the sequencer has moved | **30, 32, 34**; 46, 44, 42 | The same. Calm is 8 to 10; 16 to 20 |
| The same at 500 appends a second | 16, 16, 15; 17, 18, 17 | The same. Calm is 2; 2 to 4 |

| 60,000 clients, nine nodes (`make headline`) | Measured | Target |
|---|---|---|
| Calm: p50; p99 | 7.9, 7.8, 12; **77, 61, 77** | A p99 of 15 |
| The worst latency of the median swap; of a calm window | 50, 55, **82**; 57, 49, 68 | Calm + 10 |
| The sequencer is killed; frozen | **305, 275, 308; 362, 359, 195** | Calm + 60 |
| Another node is killed; frozen | **236, 328, 272; 218, 1,489, 153** | Calm + 60 |
| All nodes are frozen for 5 s: new connections for each client; seconds until all are answered | 0.9, 0.8, 0.8; 2.5, 2.1, 2.1 | 3; 3 |
| Seconds until that backlog is gone; its rate, as a share of the best | 11, 15, 12; 163%, 133%, 142% | 80% |
| Twice the best rate for a minute, on six cores: the share of it that is served | 106%, 114%, 152%, with no handover | 80% |
| The nodes' CPU for an append, in µs | **89, 89, 93** | 75, which is three times an echo server's |

With 60,000 clients that machine is short of cores, and on a new virtual machine with slower storage a blackout's backlog has taken a minute. [The journal](../many-connections.md#the-headline-benchmark) has the causes, TLS, and further runs.
[On separate machines](../runs/separate-machines.md), earlier builds took 2.2 times a calm window's worst latency for a swap and 6 times for a failover, and [twelve readers did not keep up](../fan-out.md) at this rate.

![The latency of appends over the third run of `make headline`](headline.png)
