# Where the headline's time goes, on one machine

    bin/benchmarks -secure -own-cores -stages -warmup 5s -scale 0.2 -phases calm,kill-seq headline

That is the main job at full size but for the log's 2 TB: 60,000 TLS clients, 150,000 appends a second of 1 KB and twelve readers, on nine nodes. They share 32 cores of an AMD EPYC and one disk.

## At `ce09cfc3`

These are single runs, which differ in a node's `GOMAXPROCS`. The benchmark's is 4. Each cell has the mean milliseconds that it took to reach a stage, for all appends and for the slowest 1%.

| Stage | 4 threads | 8 threads | 2 threads |
|---|--:|--:|--:|
| The client has sent it | 0.7; 4.2 | 0.7; 4.0 | 1.5; 15 |
| A gateway has it | 2.2; 13.3 | 1.7; 14.4 | 5.1; 9.4 |
| The sequencer has it | 1.5; 7.7 | 1.3; 7.6 | 11.4; 83 |
| Cut | 0.7; 0.8 | 0.8; 0.7 | 13.2; 75 |
| **Committed** | **10.8; 16.7** | **8.5; 12.1** | 35; 83 |
| The gateway has the answer | 1.5; 4.6 | 1.4; 4.4 | 7.4; 26 |
| The caller has it | 2.9; 8.9 | 2.3; 8.3 | 7.9; 25 |
| p50; p99 | 18.9; 48.6 | 15.2; 41.7 | 46; 297 |
| The nodes' µs for an append: on a core; waiting for one | 90; 109 | 95; 220 | 72; 22 |
| Idle cores | 7.7 | 6.9 | 10.6 |

The limit is that of a bare program, which passes the same bytes over the same sockets to three synced files and twelve readers: 3.2 ms, a p99 of 4.8, and 52 µs. A review by a model measured it on such a machine.

So the machine is not full, and half of the latency lies between the cut and the commit. That stage takes a few milliseconds with twelve writers. Latency falls with more threads than cores, so goroutines wait for Go's processors as well as for the machine's.

**A wrong guess.** The nodes were thought to have eight threads on two cores each, and to need fewer. They had four, and fewer is much worse.

## After the changes

[Relaying and the witnesses](../cut-to-commit.md), [the pollers](../no-rests.md) and [the aftermath of a kill](../after-a-kill.md) were then changed. The same command ran four times at `502c6868`. Two runs had a quiet host, and the table has those.

| Stage | First | Second |
|---|--:|--:|
| The client has sent it | 0.7; 3.7 | 0.7; 3.3 |
| A gateway has it | 1.5; 15.3 | 1.2; 10.6 |
| The sequencer has it | 1.3; 8.2 | 1.1; 5.4 |
| Cut | 0.7; 0.5 | 0.8; 0.6 |
| **Committed** | **6.5; 8.8** | **6.5; 9.8** |
| The gateway has the answer | 1.3; 3.0 | 1.2; 2.5 |
| The caller has it | 2.1; 9.8 | 1.8; 7.1 |
| p50; p99 | 12.1; 42.5 | 11.8; 33.5 |
| The nodes' µs for an append: on a core; waiting for one | 90; 100 | 90; 96 |
| A kill: the pause; the worst append; the readers' worst lag | 64; 206; 233 | 74; 239; 273 |

The other two lost 1.2 and 0.5 cores to the host. Their p99 was 58 and 66, and their kills cost 1,636 and 228. An earlier quiet run, with the same changes, had a kill of 1,297, most of it before the gateways read the appends.
The four runs by turns with these had the pollers' rests back. They met worse crowds, and decide nothing: p50 3,670, 12, 18 and 23, and kills of 15,057, 443, 1,050 and 673.

**What stands in the way.** A typical append takes 3.7 times the limit. The slowest wait at their gateway's sockets, both ways. With `-own-cores` a node that serves readers uses up to 1.74 of its 1.75 cores, while the sequencer's leaves two of its four idle.
So those nodes have no room for a backlog, nor for a host that withholds a core. No change has lowered the nodes' 90 µs.

`f67338ab` then ran by turns with 0.2.1, twice, through a swap, a kill and a freeze. [Another page](figures-before-0.3.0.md#60000-tls-clients) has the second set. This is the first:

| | `f67338ab` | 0.2.1 |
|---|---|---|
| Cores withheld | 3.2, 1.4, 3.3 | 0.1, 7.2, 7.4 |
| p50 | 26, 17, 27 | 18, 369, 281 |
| p99 | 61, 78, 77 | 57, 954, 819 |
| Swap | 77, 525, 85 | 112, 469, 1,062 |
| Kill | 2,250, 4,524, 950 | 272, 3,471, 2,609 |
| Freeze | 845, 884, 380 | 13,822, 2,002, 12,173 |

## Before 0.3.0

    bin/benchmarks -secure -own-cores -stages -warmup 5s -scale 0.3 -phases calm,swap,kill-seq,freeze-seq headline

The build is `a9b093f0` with [a longer wait for busy copies](../busy-copies.md) and a tracer, so the path of an append is that of the last section. **No run had a quiet host.** The table has the two best of three. The third lost 5.7 cores, and had a p50 of 77 and a p99 of 266.

| Stage | First | Second |
|---|--:|--:|
| The client has sent it | 1.3; 10.8 | 0.9; 7.5 |
| **A gateway has it** | 4.8; **47.2** | 2.1; **18.2** |
| The sequencer has it | 3.5; 15.0 | 1.8; 9.8 |
| Cut | 1.0; 1.0 | 0.9; 0.7 |
| **Committed** | **9.8**; 12.7 | **11.2; 18.8** |
| The gateway has the answer | 2.4; 5.5 | 1.7; 3.1 |
| **The caller has it** | 5.5; **22.1** | 3.1; **15.9** |
| p50; p99 | 23.7; 92.7 | 19.6; 59.1 |
| The nodes' µs for an append | 93 | 91 |
| Cores that the host withheld | 0.41 | 0.40 |
| The worst append in a swap | 550 | 109 |
| A kill: the pause; the worst append | 349; 2,075 | 103; 615 |
| A freeze: the same | 212; 2,918 | 149; 3,636 |

**What stands in the way.** The targets of 10 and 25 ms when calm, and of 60, 200 and 350 in a swap, a kill and a freeze, are all missed. The p50 here is six to seven times the limit of 3.2.

- **The slowest appends wait for their gateway's processors.** The two stages at its sockets are 46 and 61% of the slowest 1%'s time. The second of them includes the caller's own wait.
- **No node has room to give.** [In profiles](../busy-copies.md#moving-work), a server of readers takes 1.28 of its 1.75 cores and the holder 1.56, over half of it in system calls on a server. To spare the holder took the commit to 4.9 and 7.5 ms, and left the slowest 1% waiting 20 ms to be read.
- **So a fault costs mostly its backlog.** The worst append took 6 to 24 times the pause.

The nodes' 91 µs must come nearer to the bare program's 52, or the nodes must have more cores.
