# The figures between 0.2.1 and 0.3.0

- **Question.** What did each kind of load cost, in the builds before the release?
- **Answer.** The tables below, which were the manual's until the release was measured.
- **Status.** It is a record. [The release's runs](figures-of-0.3.0.md) replace most of it.
- **Commits.** Each section names its own.

Unless a section says otherwise, the nodes and the load shared one virtual machine with 32 cores and one disk, so there was no real network.
The load is open loop, with entries of 1 KB and default settings. Times are in milliseconds. [The benchmarks](../../test/benchmarks/README.md) explain each figure.

An append waits for one fsync under the default [commit rule](../../docs/guarantees.md#the-commit-rules), and for three in series under `witnessed`. [Their figures side by side](../fourth-copy.md#what-it-gains) are the latest for one writer and for twelve.
The first table is of the default rule. In the others, `witnessed` is `501eed3c`, and `fast` is an earlier rule with one fsync and no fourth copy. [The journal](cost-of-witnessed.md) has those runs in more detail.
Each column lists all three runs, taken by turns. Every append that was sent was acknowledged and read back. **Bold** figures miss their target, and the columns for comparison have none.

## 60,000 TLS clients

Nine nodes take 150,000 appends a second, and twelve readers follow the whole log. The command is `bin/benchmarks -secure -own-cores -warmup 6s -scale 0.25 -phases calm,swap,kill-seq,freeze-seq headline`.
The bare program has the same connections, copies and readers, but no tokens, flow control or recovery. It ran earlier, on another such machine.

The host withheld cores in every run, so these figures are of a crowded machine, and the two builds met different crowds.

| | Default (`f67338ab`) | 0.2.1 | A bare program | Target |
|---|---|---|---|---|
| The cores that the host withheld | 2.6, 1.1, 0.9 | 0.4, 1.3, 5.1 | | |
| Calm: p50 | **36, 20, 17** | 37, 36, 66 | 2.9, 2.9, 3.1 | 10 |
| Calm: p99 | **129, 107, 60** | 167, 100, 185 | 4.0, 4.0, 4.2 | 25 |
| The readers' p99 lag | **146, 116, 65** | 1,802, 124, 215 | 4.8, 4.7, 74 | 25 |
| The worst append in a swap | **160, 205, 104** | 318, 253, 700 | | 60 |
| The worst when the sequencer is killed | **1,161, 871, 807** | 833, 14,214, 2,323 | 60, 63, 57 | 200 |
| The readers' worst lag then | 1,944, 914, 1,179 | 2,199, 15,617, 3,929 | | |
| The worst when the next is frozen, seconds later | **549, 359, 1,781** | 1,604, 1,035, 5,746 | | 350 |
| The nodes' CPU for an append, in µs | **89, 91, 91** | 91, 89, 84 | 42, 40, 46 | 80 |
| Handovers that nobody asked for | 0, **1**, 0 | 1, 0, 0 | | 0 |

In two shorter runs on a quiet host, the p50 was 12, the p99 34 and 43, and a kill cost 206 and 239. On a more crowded one a kill cost up to 4.5 s. [The journal](where-the-time-goes-on-one-machine.md#after-the-changes) has them all.

When all nodes froze for 5 s, [one run of an earlier build](../waiting.md#the-blackout-at-full-size) cleared the backlog in 6.6 s with no append unsent. Its readers were still behind 22 s later.

**This load is nearly all that the machine can carry**, since the clients and readers use another 63 µs for each append. Give such a load more than 32 cores for nodes and clients together.

The rest of this section was measured under `fast`. On a host that withheld three cores, a kill cost up to 7.7 s.
[Four shorter runs on another host](../early-spares.md#a-longer-wait-before-a-turn-is-taken), without swaps, had a p99 of 25 to 115, kills of 180 to 442, and one handover that nobody had asked for.

| With `-lean bin/lean` | `53b7fd61` (`fast`) | Target |
|---|---|---|
| Calm: p99 | **31, 22, 36** | 10 |
| The worst when the sequencer is killed; when the next is frozen | **220, 409, 253; 2,098, 2,088, 2,204** | 100 |

These are the causes of the misses, as traced under `fast`:

- **Calm.** An append passes [seven stages of 1 to 4 ms each](../busy-loop.md) on a full machine, of which the commit is the largest. A segment also rolls every 3.4 s, which takes 9 to 29 ms. About half of the nodes' CPU is the kernel's.
- **A swap** pauses the log for 9 to 31 ms. The rest was not traced.
- **A kill** pauses the log for about 80 ms, and its backlog peaks at 200 to 350 ms. Then 13,000 clients make new spare connections, whose handshakes take nearly three cores, while the killed node restarts on the same machine. One append took 1,574 ms in that second period.
- **A second fault** finds those clients [still without a spare](../early-spares.md). The Go client then makes one early. The lean load waits for 1.5 s of silence.

## Separate machines

Ten servers of eight virtual cores served 60,000 TLS clients and twelve readers on twelve more machines. The hosts were crowded, and the links were tunnels with a round trip of 7 to 14 ms under load.
**Those machines did not carry the peak, even with bare programs.** Each cell has three runs with random data, in ms. [The journal](where-the-time-goes.md) has the builds, the method and each stage.

| Appends a second | Thousands taken | p50 | p99 | The readers' p99 lag | A bare relay's worst |
|---|---|---|---|---|---|
| 75,000 | 75, 73, 71 | 74, 84, 254 | 214, 399, 803 | **422, 676, 3,670** | 91 |
| 100,000 | **94, 86, 78** | 375, 889, 1,004 | 926, 3,998, 4,948 | 4,424, 4,047, 7,143 | 542 |

Real losses of power at 50,000 appends a second lost none of 3.9 million entries. The worst append took 615 ms when the sequencer's machine went off.
When all ten went off for 2 s, appends flowed again 14 s after the cut, and **the worst took 29 s**, while all the clients connected again.

## One writer, and other systems

These have no TLS. Switchyard has five nodes, and the commands are `bin/benchmarks -scale 0.5 -phases calm light` and `bin/benchmarks -scale 0.05 -readers 0 calm`. The host withheld at most 0.01 cores from the first two columns.
The other columns are from three earlier rounds on another such machine, whose host withheld up to twelve cores in the first, and at times up to seven in the third.
`a836454` is Switchyard's first version, which detected no rollback of a disk. The other systems have three nodes and [these settings](release.md), and were not read back.

| | `witnessed` | 0.2.0 (`fast`) | `a836454` | Dragonboat | Aeron, spinning | Kafka, synced |
|---|---|---|---|---|---|---|
| 1,000 a second: p50 | **3.8, 3.5, 3.4** | 1.1, 1.1, 1.0 | 1.1, 1.2, 0.9 | 2.3, 2.0, 1.7 | 0.7, 0.4, 1.1 | 11, 5.4, 6.6 |
| The same: the servers' cores | **4.7, 4.5, 4.3** | 2.2, 2.1, 2.0 | 1.8, 1.9, 1.6 | 2.1, 2.1, 2.1 | 15, 15, 14 | 1.7, 1.7, 1.5 |
| 150,000 a second: p50 | **5.7, 6.0, 5.6** | 2.7, 2.5, 2.6 | 3.4, 3.0, 3.2 | 3.8, 3.4, 2.8 | 5.4, 1.5, 2.0 | 725, 13, 26 |
| The same: p99 | **8.9, 9.6, 9.8** | 4.9, 4.3, 4.7 | 5.7, 4.6, 5.6 | 10, 7.9, 8.1 | 66, 7.3, 7.1 | 909, 91, 110 |
| The same: the servers' cores | 5.4, 5.3, 5.2 | 3.7, 3.9, 3.8 | 2.6, 2.7, 2.6 | 2.9, 2.9, 2.8 | 14, 14, 14 | 1.3, 1.1, 1.2 |

The targets are a p50 below Dragonboat's, and at most 0.65 of its p99. At 1,000 a second they are also fewer cores than Dragonboat, and a p50 no higher than `a836454`'s. The default rule misses them all.

## Twelve writers

`bin/benchmarks twelve` has five nodes and twelve readers, at 150,000 appends a second. The last row is of `bin/benchmarks -scale 0.2 max-throughput`, with four writers. The host withheld at most 0.02 cores.

| | `witnessed` | 0.2.0 (`fast`) | Target |
|---|---|---|---|
| p50 | 7.0, 6.6, 6.2 | 3.9, 4.0, 3.5 | |
| p99 | **12, 12, 9.9** | 7.2, 7.2, 5.9 | 7 |
| The worst append in three swaps | **21, 21, 23** | 26, 17, 14 | 15 |
| The worst when the sequencer is killed | **35, 36, 46** | 63, 42, 34 | 30 |
| The worst when it is frozen | **38, 38, 39** | 58, 44, 37 | 30 |
| The highest rate, in thousands a second | **275, 326, 402** | 282, 446, 461 | No less than the previous release |

The run that reached 275 had one handover that nobody had asked for, in which a replica dropped out.
Under `fast`, a failover of 35 ms spent 12 to detect the loss, 3 to seal and replay, 6 to begin the next segment, and 14 on the backlog, which commits with witnesses under either rule.

## Compression

| | Random data | Random data, `zstd` | JSON that [shrinks](../../docs/compression.md) threefold |
|---|---|---|---|
| The rate that twelve readers follow on links of 68 MB/s, in thousands a second | At best 23; under 18 in three of six runs | | 68, 68, 67 |
| p50 with 60,000 TLS clients, on loopback | 23, 11, 12 | 18, 12, 14 | 15, 14 |
| p99 | 73, 37, 53 | 57, 38, 49 | 69, 54 |
| The nodes' microseconds for an append | 91, 93, 92 | 92, 93, 95 | 91, 90 |

The first row is of `bin/benchmarks -size 0.6 -scale 0.2 -compress zstd -data FILE shaped`, on twelve cores. [The journal](../compression.md) has the data and the other commands.

## A database's other calls

`bin/dbload calls ETCD` times one caller at each node, beside a three-member etcd. These are of `53b7fd61` under `fast`, from the same three rounds as [the other systems](#one-writer-and-other-systems).

| | Under `fast` | Target |
|---|---|---|
| The config database's puts a second, against etcd's | **0.71**, 0.96, 0.91 | 0.9 |
| Its gets | **0.78**, 1.06, 0.94 | 0.9 |
| A pipeline with `expect_tail`, against a plain one | 0.92, 0.83, 0.92 | |
| A tail check: p50, by node | 0.4 to 0.7 | |

## Many logs

Five nodes hold 10,000 logs, and take 5,000 appends a second over 1,000 busy ones. The command is `bin/manylogs -logs 10000 -rate 5000 -node-flags '--cores 5' -steps targets`.
Each figure is of one run under `fast`. The unmarked ones are of `c06bcc32`, with every entry read back. Those marked † are of `5e3031c0` with added timers, in a run that was cut short and not read back.

| | Figure | Target |
|---|--:|--:|
| A node is killed: the worst append; all logs have served after | **2.0 s; 10.2 s** | 0.5 s; 10 s |
| A node is frozen † | **1.9 s**; 10.0 s | 0.5 s; 10 s |
| A node is restarted † | **2.8 s; 16.3 s** | 0.5 s; 10 s |
| All nodes are killed and started: all logs have served after | **27.7 s** | 20 s |
| An idle node, in % of a core † | **5.5** | 5 |
| Logs created a second | **451** | 500 |
| The first append to an idle log: p99 † | 18 ms | 25 ms |
| 20,000 appends a second over 1,000 logs: p99, against one log's | **19 times** | 4 times |
| `status`; `/metrics`: p50 † | 241 ms; 92 ms | 300 ms; 100 ms |

[The main limit](../ten-thousand-logs.md) is that each log syncs its own file, and the one disk does about 12,000 syncs a second. On a file system in memory, creation reached 1,531 a second, and the 19 became 4.7.
16,000 logs have been run through kills and read back, in memory. A trial of 100,000 was stopped at 70,000, where creation had slowed fourfold and each node used 4.8 GB.

## 2 TB

`make large-log` has been [run once at 2 TB](two-terabytes.md), on seven nodes and a build from before dormant logs. Its commit rule was not recorded, so assume `fast`. Its segments are in memory, so it [shows nothing about disks or links](../../test/README.md#a-log-of-2-tb).
One machine was destroyed, one retired and one added, and each was restarted. All 1.98 billion entries were read where they had been acknowledged.

| | Figure | Target |
|---|--:|--:|
| A replay of 300 GB, beside trims and appends | 1,737 MB/s | 460 MB/s |
| The fullest node, against the mean; a node's memory | 1.05; 0.99 GB | 1.25; 2 GB |
| Repair, against `--repair-rate` | 91% | 90% |
| The appends' p99 during a scrape; repair; balancing, against before | 0.8; **2.6; 3.4** times | 2 times |

The two misses were not traced.

## Copies

These are single runs of `bin/copyrates -duration 10s`, without and with `-rtt 70ms`, at `eb374785` under `fast`, which on three nodes is the same as `witnessed`. Two clusters of three nodes shared one 32-core machine, and the log had 1.5 million entries of 1 KiB.
The delay is added above TCP, so a real link also needs [a large send buffer](../../docs/copies.md).

| | On loopback | With a round trip of 70 ms |
|---|--:|--:|
| A standby's median lag at 150,000 appends a second | 887 entries, or 6 ms | 11,532, or 77 ms |
| Its highest lag | 1,622, or 11 ms | 41,589, or 277 ms |
| A plain read, in entries a second | 1,245,000 and 1,273,000 | |
| `log backup`, to a directory | 799,000 and 729,000 | |
| `log restore`, whose target is half of a read's rate | **488,000 and 606,000** | |
| `log copy` | 297,000 and 335,000 | 271,000 |

## Clients

`make bench-interfaces` measures one client against five nodes on one 32-core machine. The figures are entries a second, and the median of three runs. A lone append waits for the one before it.
Go and Rust are of `795fad81`, and the rest of `eb374785` on another such machine. All ran under `fast`, so expect fewer lone appends under the default rule.

| | Lone, 100 B | Lone, 64 KiB | Pipelined, 100 B | Pipelined, 64 KiB | Read, 100 B | Read, 64 KiB |
|---|--:|--:|--:|--:|--:|--:|
| Go | 940 | 739 | 3,920,000 | 9,181 | 3,770,000 | 13,296 |
| Go by gRPC | 906 | 699 | 3,470,000 | 6,622 | 5,580,000 | 11,441 |
| Rust | 916 | 647 | 5,900,000 | **3,461** | 5,070,000 | 11,715 |
| Python, asyncio | 616 | 490 | 158,000 | 7,086 | 370,000 | 2,448 |
| Python, blocking | 526 | 435 | 81,000 | 5,352 | 458,000 | 4,977 |
| HTTP | 672 | 468 | 846,000 | 1,597 | 245,000 | 1,245 |
| The command line | 23 | 23 | 669,000 | 4,929 | 3,380,000 | 7,228 |

[Java](../java-client.md#speed), measured on twelve cores, appends at 0.84 to 1.2 of the rates of Go by gRPC once the JVM is warm. In its first two seconds it appends at **0.34** to 0.77 of them, and reads at 0.55 to 0.73. Its pauses in a fault are 1.4 times Go's.

Rust's target is 0.8 of Go by gRPC. The runs of Go and Rust with pipelined entries of 64 KiB varied threefold.
The journal has [their pauses in a fault](../rust-client.md), and [every run of `eb374785`](quiet-machine.md).

## Kafka's clients

`test/kafka/compare.sh` runs Kafka's `ProducerPerformance`, with one idempotent producer and records of 1,000 bytes. It goes by turns to [the gateway](../../docs/kafka.md) on three nodes, and to three brokers of Kafka 4.4 with `flush.messages=1`.

| | The gateway | Kafka |
|---|---|---|
| Records a second, in the default batches of 16 KiB | 7,600 to 18,100 | 2,100 to 2,400 |
| In batches of 256 KiB | 201,000 to 224,000 | 36,000 to 38,000 |
| In batches of 16 KiB, with the data in memory | 30,000 to 37,900 | 8,700 to 17,600 |
| In batches of 256 KiB, with the data in memory | 248,300 to 261,100 | 123,000 to 147,100 |
| The worst record at 10,000 a second, when the sequencer or the leader is killed | 29 to 46 ms | 8.9 to 10.3 s, or 1.75 s with a broker session of 1 s |

The rates are of two or three runs on twelve cores, the first two rows with one disk that other work kept busy. The kills are three runs, and one with the short session, on three cores with the data in memory.

## Costs that have not been measured

- With [your own etcd](../bugs/own-etcd-goes-back.md), each change, even of a cursor or an access token, waits for a read and two fsyncs on a majority of the nodes. Appends and a standby's takeover do not.
- An embedded member [builds its index twice](../bugs/member-bit-rot.md) as it starts, and [a revocation](../bugs/restore-revives-token.md) waits for two fsyncs on a majority.
- Retiring a dead node first reads back every segment that it held, which takes about as long as their repair.
- A database's replica [copies each command once more](../bugs/replicas-one-entry-apart.md), and saves 3 KiB with each batch if its state is on disk.
- The config database [meters its calls and limits its connections](../bugs/unread-ranges-fill-replica.md), and [the delete of a lock's key](../bugs/client-recipe-frees-lock.md) takes a round trip to its caller.
  The Lock service uses no key twice, so a lock gets about 0.3 ms slower for each thousand of its grants that have not been compacted.
- An append [takes a second round trip](../client-append-path.md#the-idle-writers-question) if its writer has no name and has had no answer for 2 s.
