# Journal

Each key decision has one page. It opens with the question, the answer, whether that still stands, and the commits that hold the options. Then come every option, figure and wrong guess.
A figure is of the build that it names, and [performance](../docs/performance.md) has the present ones. The first version that worked from end to end is [`a836454`](runs/baseline.md).

## The ten decisions that matter most

1. [How does a log change its sequencer without waiting for the metadata store?](successor.md)
2. [How can a simulator drive the code that ships?](one-loop.md)
3. [Who decides that a node is lost?](failure-detection.md)
4. [When does a client leave its node?](spare-connection.md)
5. [How is a disk that has gone back in time noticed?](vouching.md)
6. [How is an append made exactly once in bounded memory?](deduplication.md)
7. [How is a torn write told from lost data?](disk-format.md)
8. [How do five nodes serve 60,000 connections?](direct-transport.md)
9. [What crosses the sequencer's link?](relaying.md)
10. [How do twelve readers each get the whole log?](fan-out.md)

## What is left open

- **[The large log](runs/large-log.md) has been read back from end to end only at 18 GB, on one machine.** The run at full size lost eight machines to its host, and should be repeated.
- Twelve readers on separate machines [do not keep up at peak](fan-out.md), and on steady links of a gigabit they [lag eight times as much](fan-out.md#capped-links-again-on-one-machine) as with the tree. On a machine that is short of processor time, one that is far behind [may not catch up](fan-out.md#limits) until the load falls.
- With 60,000 clients [the targets for latency and CPU are missed](many-connections.md#the-headline-benchmark), a blackout's backlog [drains slowly on slow storage](many-connections.md#what-limits-it), and a stream's request [may wait unread for seconds](queued-streams.md#a-backlog-that-did-not-drain).
- At peak a failover [misses its target](failure-detection.md#the-release) by a few milliseconds, and a reader now and then falls a second or two behind in one. Twenty calm minutes have not been run since the votes last changed.
- With some links cut, a client of several logs [may go back and forth](runs/promises-on-separate-machines.md#the-fifth-round), and `status` may say that a log does not serve when only one node cannot reach it.
- Two ways of leaving a node under partial cuts are new, and were tried with a few thousand clients and not 60,000: moving to a node that is only in touch, and a tail check that fails after a second. A swap that stays pending keeps heavy writers' spares away from the standby.
- Several tests [fail on a machine that is busy with other work](runs/relaxed-checks.md#before-the-release), some because they allow for no false failover.
- A flood within a principal's share, or of TLS handshakes, [can triple another log's p99](admission.md).

## By subject

| The handover | |
|---|---|
| [The handover](handover.md) | The next sequencer drives it, and planned swaps seal too |
| [Before a seal](before-a-seal.md) | A write proves the store, a trial proves the next protocol, and its capacity is checked |
| [The prepared successor](successor.md) | One successor, recorded ahead of time, takes the metadata store off the path of every handover |
| [Draining](drain.md) | A planned handover waits for its batches in flight: not waiting gained nothing that clients could feel in a swap |
| [After the pause](backlog.md) | Half of a swap's latency was the backlog, and the seal's repair |
| [Filling early](early-fill.md) | A swap could be 2 ms shorter, but would leak data |

| Failure detection and placement | |
|---|---|
| [Failure detection](failure-detection.md) | A majority decides that a node is lost, and a load test that it is slow. One decaying penalty keeps logs off it |
| [Bad disks](bad-disks.md) | One fsync tells a hung, dead or slow disk, which is then a failed machine |
| [Zones](zones.md) | Zones rank above penalties, and copies that have gathered in one are spread again |
| [Pins](pins.md) | A log's nodes can be pinned, as a preference and never a condition |

| The append path | |
|---|---|
| [One loop](one-loop.md) | A node's logic runs on one loop, so that the simulator drives the code that ships |
| [The data path](data-path.md) | Where an append's time goes |
| [One flow window](flow-window.md) | Small messages are spaced by time and not by count, in the client, the gateway and the sequencer |
| [Between nodes](between-nodes.md) | Framed TCP, since gRPC costs a fifth more CPU |
| [Relaying](relaying.md) | The sequencer sends each byte once, down a chain that a silent relay does not stop |
| [Deduplication](deduplication.md) | The table forgets only by time and pushes back when full, and a pipeline stops at its first failure |
| [An entry's time, fence and batch](entry-api.md) | The time goes by a majority of the clocks, and responses describe entries in spans |

| Protocols | |
|---|---|
| [Stripes](striped.md) | A loglet made of loglets, whose tail is the first gap |
| [The `etcd` protocol's members](etcd-members.md) | Inside the nodes, under the metadata store's guard, and only while a segment needs them |
| [A protocol from outside](outside-protocol.md) | One option builds it into the whole binary, and the contract has nothing of the built-in ones |

| Reads | |
|---|---|
| [Fan-out](fan-out.md) | Heavy readers take stripes from several nodes, and only what the appends leave. It replaced a tree |
| [Classes of reads](read-classes.md) | Bounded queues with guaranteed rates replace four feedback loops |
| [Lookups](lookups.md) | One old entry costs 23 KiB of disk reads, however it was batched |
| [Tail rounds](tail-rounds.md) | Several rounds are out at once, evenly spaced |

| Many connections, and the clients | |
|---|---|
| [Many connections](many-connections.md) | What is harmless for twelve clients and ruins 60,000 |
| [The direct transport](direct-transport.md) | The busiest calls skip HTTP/2, and a few epoll loops serve thousands of writers |
| [Streams that wait their turn](queued-streams.md) | Under an overload requests stay in their sockets, and a node admits what it answers in 200 ms |
| [Overload](overload.md) | A node's memory is bounded whatever its clients do, and retries have a budget |
| [The admission gate](admission.md) | Every call takes a token from its principal's share |
| [Fresh memory](memory.md) | A page that was never touched can cost more than a sync |
| [The clients](client.md) | Batching for fast writers, and one Python implementation for asyncio and threads |
| [Leaving a bad node](spare-connection.md) | A spare connection tells a client when to move, after timeouts and hedges both multiplied the load |

| The disk | |
|---|---|
| [The disk format](disk-format.md) | One file for each copy, whose frames tell a torn write from damage |
| [Direct writes](direct-writes.md) | Recycled files and no page cache |
| [Full disks](full-disks.md) | Appends are refused before writes fail, so reads and tail checks go on |

| Rollback detection | |
|---|---|
| [Vouching](vouching.md) | Other nodes tell an intact disk from an older copy |
| [Older parts](older-parts.md) | A part of a data directory put back alone, and a rollback that restarts hide |
| [A quorum of witnesses](witness-quorum.md) | A replica that restarts as its sequencer dies |
| [Mix-ups](mix-ups.md) | Another node's data, and another cluster's backup, are refused |

| The metadata store | |
|---|---|
| [The metadata store's timing](metadata-timing.md) | Requests, not heartbeats, notice that etcd's leader is lost |
| [Its members](metadata-members.md) | A first start takes every initial member, and the cluster then keeps five voters by itself |
| [After an I/O error](member-retry.md) | A wedged etcd server is silenced, and another starts on copies of its files |
| [New addresses](new-addresses.md) | A member belongs to its node's name, and is called wherever that node is now |
| [Long chains](long-chains.md) | A change costs the same with 10,000 segments, and an idle node wakes on shared beats |
| [Cursors and access tokens](cursors.md) | Plain keys with a limit and a floor, after a compacting log inside etcd cost more than it bought |

| Repair and retention | |
|---|---|
| [Repair](repair.md) | One kind of move, with its state in the chain and nobody in charge |
| [Retention](retention.md) | A segment rolls early when it keeps space from being freed, and a limit counts blocks on the disk |
| [Wrong clocks](clocks.md) | Data ages by a majority of the nodes' clocks |
| [The archive](archive.md) | Objects that are a function of the batches alone, so that they can be scrubbed and mirrored |

| Recovery | |
|---|---|
| [Restoring](restore.md) | A restored log goes on beyond any position that it can have given out |
| [Rebuilding](rebuild.md) | Segments describe themselves, so the chains can be made again without a backup |
| [A restore with one machine missing](one-missing-machine.md) | A committed successor is on two machines, so one cannot hide it |
| [The failing seeds of restores](restore-seeds.md) | A seed that passes again proves nothing: three of six were still bugs |
| [Archives' owners](archive-owners.md) | A rehearsal of a restore cannot write or delete in the live archive |

| The replica library and the config database | |
|---|---|
| [The replica library](replica.md) | A digest finds divergence, and one cursor guards a store of snapshots |
| [A replica that may be wrong](outvoting.md) | Replicas vote through the log, and a snapshot is confirmed before it is written |
| [State on disk](state-on-disk.md) | A state machine saves its position with each batch, and its snapshots share pieces with the one before last |
| [Corrections](corrections.md) | One kind of entry takes a database past a bad entry, and past a loss |
| [The config database](configdb.md) | Applying 150,000 puts a second on one goroutine |
| [Standing in for etcd](standing-in.md) | Large requests and imports go through the log in parts, and members are only a directory |
| [Calls that leave](calls-that-leave.md) | A replica that is cut off refuses calls so that etcd's client takes them elsewhere |

| Operating | |
|---|---|
| [Security](security.md) | Certificates for nodes and tokens for clients, checked from memory |
| [Operators' mistakes](slips.md) | The node refuses what would destroy entries, and says what would be lost |
| [One status](truth.md) | `status`, `/healthz` and the metrics show the same answers from every node |
| [Metrics and probes](watching.md) | Counting on the loop, and few series for each log |
| [The field's words](vocabulary.md) | A private vocabulary was replaced, and a stranger's ten worst stumbles were mended |
| [Smaller choices](smaller-choices.md) | The command line, the OpenAPI description, and documents whose commands are tested |

| The checks | |
|---|---|
| [The models](model.md) | The seal, the handover and the prepared successor in Promela, small enough for `make test` |
| [The simulator](simulator.md) | Whole clusters and their faults from one seed |
| [`verify`](verify.md) | The promises, checked from outside on real processes |
| [Faults that last](lasting-faults.md) | Service is required while disks are bad and zones are away, and `status` must say so |
| [Clients under faults](clients-under-faults.md) | The shipped client, through bad links, idleness and the deletion of its log |
| [Planted bugs](planted-bugs.md) | Which check catches which mistake |
| [The benchmark](bench.md) | An open loop that checks every entry in bounded memory |

| Records of runs | |
|---|---|
| [The baseline](runs/baseline.md) | The first whole version, and its figures |
| [An earlier build beside other systems](runs/release.md) | Swaps and failures at peak, beside Dragonboat, Aeron and Kafka |
| [A large log](runs/large-log.md) | 265 GB in 3,700 segments, through the loss of one machine and then of eight, and a scaled repeat that was read back whole |
| [Separate machines](runs/separate-machines.md) | What changes when links cost something, and power really goes |
| [The promises, on separate machines](runs/promises-on-separate-machines.md) | An independent record of what clients saw through cuts, swaps and losses of power |
| [Runs of `verify`](runs/verify.md) | What it and independent recorders found after each piece of work |
| [Visible on all](runs/visible-on-all.md) | Where the time goes at the peak, and why the target is missed |
| [The deployments](runs/deployments.md) | What happened under systemd, Podman, Compose, a Kubernetes API server and Ceph |
| [The review](runs/review.md) | Reading what the checks reach least |
| [Checks that had been relaxed](runs/relaxed-checks.md) | A second reader's verdict on each, and the bounds that were put back |
| [The suite](runs/suite.md) | Few clusters at once, and what a starved machine exposed |
| [The sweep](runs/sweep.md) | 210,000 seeds, `verify` and the planted bugs after the new handover, and what is still open |
| [First use](runs/first-use.md) | Where a newcomer stumbled, on one machine and on five |
