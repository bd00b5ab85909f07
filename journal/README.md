# Journal

The journal says why Switchyard is as it is. Each key decision has one page, with the problem, every option that was tried, its figures, and the wrong guesses.
A figure is of the build that it names, and [the manual](../docs/performance.md) has the present ones. Some commits between `66ff66f` and `4357a2b` are not in the history, which has that work by area.

| To | Go to |
|---|---|
| Understand the design | [The ten decisions that matter most](#the-ten-decisions-that-matter-most) |
| Find something to work on | [What is left open](#what-is-left-open) |
| See what was tried before you change something | [The decisions, by subject](#by-subject) |
| See how a figure or a promise was checked | [The runs](#the-runs) |
| Look up a bug or a release | [The bugs](#the-bugs), and [the releases](releases) |

## The ten decisions that matter most

1. [How does a log change its sequencer without waiting for the metadata store?](successor.md)
2. [How can a simulator drive the code that ships?](one-loop.md)
3. [Who decides that a node is lost?](failure-detection.md)
4. [When does a client leave its node?](spare-connection.md)
5. [How is a disk that has gone back in time noticed?](vouching.md)
6. [How is an append made exactly once in bounded memory?](deduplication.md)
7. [How is a torn write told from lost data?](disk-format.md)
8. [How do a few nodes serve 60,000 connections?](direct-transport.md)
9. [How can an append wait for one fsync, and still survive a rollback?](fourth-copy.md)
10. [How do twelve readers each get the whole log?](fan-out.md)

## What is left open

[The known issues](../docs/known-issues.md) list the open bugs, and [another page](runs/admitted.md#not-settled) has the failures that nobody has explained. Beside those:

**Speed**

- **With 60,000 clients, [the targets for latency and CPU are missed](../docs/performance.md).** [The stages of an append](runs/thirty-kills.md#where-the-time-goes) show where the time goes, on a machine that this load nearly fills.
- **[Separate machines have not carried the peak](runs/where-the-time-goes.md)**, and neither did bare programs on them. Twelve readers fell behind there at half of it.
- At peak [a failover misses its target](failure-detection.md#the-release) by some milliseconds, even with few clients. With many, [a second fault](early-spares.md) and [a storm of reconnections](reconnection-storms.md) cost seconds.
- Repair and balancing [more than doubled the appends' p99](runs/two-terabytes.md), and [what now holds them back](pressure.md) has not been measured at peak.
- [Each log syncs its own file](ten-thousand-logs.md), which limits a cluster with thousands of busy logs.
- A flood within a principal's share, or of TLS handshakes, [can triple another log's p99](admission.md).
- Only the Go client reads by stripes, and [readers that are far apart share no fetch](fan-out.md#limits).

**Not yet shown**

- [2 TB has been read back once](runs/two-terabytes.md), in one machine's memory and with an earlier build. The [run on real disks](runs/large-log.md) lost eight machines to its host at 265 GB, and should be repeated. [This release read 200 GB back](runs/large-log-0.3.0.md), also in memory.
- Partial network cuts were tried with a few thousand clients, and not with 60,000.
- [The suite](runs/suite.md#fourteen-that-failed-now-and-then) has checks that never run, and simulated scenarios that pass only with some seeds.

**Design**

- Kafka's protocol leaves the gateway one wrong answer, to [a bare offset](bugs/kafka-bare-offset.md).
- `fast` [is weaker than `witnessed` in two cases](fourth-copy.md#what-it-keeps), and a reboot beside a dead node [waits for an operator](bugs/restart-beside-dead-node.md) on three nodes.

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
| [Steal time](steal.md) | Busy logs and heavy readers leave a virtual machine whose host withholds its processors |
| [Bad disks](bad-disks.md) | One fsync tells a hung, dead or slow disk, which is then a failed machine |
| [Health checks on a long chain](long-chains.md) | A census of where segments are stored, and a sync that waits for the watch |
| [The balancer, and drains](balancer.md) | The least movement that is fair, by pure plans that come to rest |
| [Quotas](quotas.md) | The sequencer refuses, and every node keeps its own account |
| [Many logs](many-logs.md) | Handovers wait in line, so that a storm of them does not feed itself |
| [Convoys](convoys.md) | In a storm, busy nodes keep their votes, busy logs go first, and calls to the metadata store share requests |
| [Ten thousand logs](ten-thousand-logs.md) | What grew faster than the number of logs, what the shared disk allows, and where more logs stop |
| [Dormant logs](dormant-logs.md) | An idle log keeps only a stub, with no table, task or call of its own |
| [A status of many logs](status-of-many-logs.md) | A check passes over the logs that passed it last time, until they or the nodes change |
| [Zones](zones.md) | Zones rank above penalties, and copies that have gathered in one are spread again |
| [Pins](pins.md) | A log's nodes can be pinned, as a preference and never a condition |

| The append path | |
|---|---|
| [One loop](one-loop.md) | A node's logic runs on one loop, so that the simulator drives the code that ships |
| [The fourth copy](fourth-copy.md) | The default commit rule, which waits for one fsync and is nearly as safe as the witnesses |
| [The commit rule](commit-rule.md) | A batch that all replicas have needs no witnesses, so an append can wait for one fsync. It lost entries, and the fourth copy replaced it |
| [Late replicas and light clusters](degraded.md) | A follower that limps is replaced within a second, and bystanders send fewer heartbeats |
| [The data path](data-path.md) | Where an append's time goes |
| [Batches without garbage](pooled-batches.md) | A batch lies in one pooled buffer from the cut to the disk, and a backlog is cut by halves |
| [One flow window](flow-window.md) | Small messages are spaced by time and not by count, in the client, the gateway and the sequencer |
| [Rounds and credit](credit.md) | Requests reach the loop in rounds and make no garbage, and the gateway's window is the only credit |
| [Taking turns in an overload](taking-turns.md) | A crowded node's writers send 8 KiB at a time |
| [Slowness is waiting](waiting.md) | No writer with tokens is refused while its log advances, reconnections are patient, and light clients leave a busy sequencer's node |
| [Rolls under overload](rolls-under-overload.md) | An overloaded log drains before it rolls, its node remembers that its link is full, and readers make way |
| [Between nodes](between-nodes.md) | Framed TCP, since gRPC costs a fifth more CPU |
| [From the cut to the commit](cut-to-commit.md) | Waits for a processor were taken for a full link and for a slow replica |
| [Handovers that nobody asked for](busy-copies.md) | A busy copy has three seconds to catch up. False verdicts on the sequencer remain |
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
| [Pushing to followers](push.md) | Replicas feed the readers' nodes, the sequencer pushes the commit point, and a reader has a standing share at each node |
| [Fan-out](fan-out.md) | Heavy readers take stripes from several nodes, and only what the appends leave. It replaced a tree |
| [Patient readers, and one measure of pressure](pressure.md) | Readers wait for late servers and yield to a backlog. Three measured waits hold back readers and repair |
| [Weak stripe servers](weak-stripe-servers.md) | A server that the others outrun loses slots within a second, and no request that is far ahead is dropped |
| [Classes of reads](read-classes.md) | Bounded queues with guaranteed rates replace four feedback loops |
| [Lookups](lookups.md) | One old entry costs 23 KiB of disk reads, however it was batched |
| [Batch format 4](batch-format-4.md) | Columns, for compression and tags |
| [Compression](compression.md) | One zstd frame for each batch, made off the loop and sent to readers as it is. A log must ask for it |
| [Tags and filtered reads](tags.md) | The node filters last, and each response says which positions it covers. Shards need stripes too |
| [The index of tags](tag-index.md) | Sorted chunks beside each copy, which can only prove that batches lack a tag |
| [Tail rounds](tail-rounds.md) | Several rounds are out at once, evenly spaced |

| Many connections, and the clients | |
|---|---|
| [The headline's bottleneck](headline-bottleneck.md) | With the new data path the machine is still full, and the gap to a bare program is in user space |
| [Connections that are in no cache](cold-connections.md) | Prefetching, huge pages and shared rounds take 7 µs off an append, and the sequencer's loop is next |
| [A busy loop](busy-loop.md) | A busy sequencer took its own delays for a late replica and a full link. Encoding away from the loop gained nothing |
| [The sequencer's share of an append](sequencer-loop.md) | One lookup for a writer, submissions in columns that are unpacked before the loop, and writes after it |
| [What follows a kill under 60,000 clients](after-a-kill.md) | Readers no longer yield to a failover's backlog, and a writer probes its node before it dials |
| [Going back to a node that has restarted](going-back.md) | Each fault overfilled the other nodes. Making the spares' handshakes yield helped only after a loss of power |
| [A second fault, while clients have no spare](early-spares.md) | A client whose answer is overdue makes its spare early. The first version fed on itself |
| [Resuming a TLS session at any node](session-tickets.md) | Nodes lend each other their ticket keys. A handshake costs a quarter less |
| [Why a kill at peak costs several times its pause](kills-at-peak.md) | Three rules of our own added to it. The rest is a shortage of processors, which no scheduling mends |
| [Cores of their own, in the benchmarks](own-cores.md) | Waiting for each other's cores is up to a quarter of the headline's latency |
| [Measuring stages](measuring-stages.md) | Marks in sampled entries, run queues and a lean load say where an append waits |
| [Many connections](many-connections.md) | What is harmless for twelve clients and ruins 60,000 |
| [The direct transport](direct-transport.md) | The busiest calls skip HTTP/2, and a few epoll loops serve thousands of writers |
| [Pollers that own their sockets](owned-sockets.md) | One goroutine does all for its connections, and neither a spare nor a token has a goroutine or a timer |
| [The cost of a frame](mesh-cost.md) | Frames lie in counted buffers, a link is written once in a round, and the kernel is most of what is left |
| [Dialling](dialling.md) | A lookup outlives the attempt that starts it, a name's addresses are raced, and nothing goes to a proxy |
| [Streams that wait their turn](queued-streams.md) | Under an overload requests stay in their sockets, and a node admits what it answers in 200 ms |
| [Overload](overload.md) | A node's memory is bounded whatever its clients do, and retries have a budget |
| [The admission gate](admission.md) | Every call takes a token from its principal's share |
| [Fresh memory](memory.md) | A page that was never touched can cost more than a sync |
| [The clients](client.md) | Batching for fast writers, and one Python implementation for asyncio and threads |
| [The client's append path](client-append-path.md) | The caller writes, nothing is allocated, and a move costs no round trip |
| [An idle writer's question](idle-question.md) | A busy gateway answers it, when another writer's append commits |
| [What a calm append waits for](no-rests.md) | Pollers no longer rest between rounds. Twenty other options gained little, since what is saved goes on smaller batches |
| [The Go writer's cost among thousands](slim-writer.md) | One goroutine receives for a crowd of streams. It saves a twentieth, and the bare program stays far off |
| [One suite for every client](conformance.md) | A line protocol, faults that begin on events, and wrong clients that the suite must catch |
| [The Rust client](rust-client.md) | gRPC on its own connections, and a copy that was cheaper than keeping the entries |
| [The Java client](java-client.md) | One event loop that runs no caller's code, and arrays that are reused so that the collector need not copy them |
| [A gateway for Kafka's clients](kafka.md) | Retries land once by notes in the deduplication table, with no change to a node |
| [Leaving a bad node](spare-connection.md) | A spare connection tells a client when to move, after timeouts and hedges both multiplied the load |

| The disk | |
|---|---|
| [The disk format](disk-format.md) | One file for each copy, whose frames tell a torn write from damage |
| [Direct writes](direct-writes.md) | Recycled files and no page cache |
| [The ring](ring.md) | One recycled file for the fourth copies of all logs, its part in a restore, and why a listener saves its notices |
| [The highest rate](highest-rate.md) | A busy log stays on the nodes that have its trimmed files, since new blocks are what limits it |
| [Full disks](full-disks.md) | Appends are refused before writes fail, so reads and tail checks go on |

| Rollback detection | |
|---|---|
| [Vouching](vouching.md) | Other nodes tell an intact disk from an older copy |
| [Older parts](older-parts.md) | A part of a data directory put back alone, and a rollback that restarts hide |
| [A quorum of witnesses](witness-quorum.md) | A replica that restarts as its sequencer dies |
| [The memo](memo.md) | A process that restarts without a reboot vouches for itself, and three voters stay three |
| [Mix-ups](mix-ups.md) | Another node's data, and another cluster's backup, are refused |

| The metadata store | |
|---|---|
| [The metadata store's timing](metadata-timing.md) | Requests, not heartbeats, notice that etcd's leader is lost |
| [Its members](metadata-members.md) | A first start takes every initial member, and the cluster then keeps five voters by itself |
| [After an I/O error](member-retry.md) | A wedged etcd server is silenced, and another starts on copies of its files |
| [Keeping the embedded etcd](embedded-etcd.md) | Its patches are confined to one package and one version, since a store on etcd-io/raft would not yet remove them |
| [New addresses](new-addresses.md) | A member belongs to its node's name, and is called wherever that node is now |
| [An operator's own etcd](own-etcd.md) | The operator compacts it, and the nodes check its limits and watch its size |
| [Long chains](long-chains.md) | A change costs the same with 10,000 segments, and an idle node wakes on shared beats |
| [Cursors and access tokens](cursors.md) | Plain keys with a limit and a floor, after a compacting log inside etcd cost more than it bought |

| Repair and retention | |
|---|---|
| [Holding 2 TB](two-terabytes.md) | A file system that squeezes, and a repair in which every node takes part, paced by the appends |
| [Repair](repair.md) | One kind of move, with its state in the chain and nobody in charge |
| [Retention](retention.md) | A segment rolls early when it keeps space from being freed, and a limit counts blocks on the disk |
| [Wrong clocks](clocks.md) | Data ages by what monotonic clocks have measured, and dates go by a majority |
| [The archive](archive.md) | Objects that are a function of the batches alone, so that they can be scrubbed and mirrored |

| Recovery | |
|---|---|
| [Restoring](restore.md) | A restored log goes on beyond any position that it can have given out |
| [Rebuilding](rebuild.md) | Segments describe themselves, so the chains can be made again without a backup |
| [A restore names its parent](restore-parent.md) | Where its inputs show two histories, a restore asks, and never takes the newest |
| [Stories of restores](restore-stories.md) | A seed mixes the inputs of restores on real nodes, and an oracle searches their bytes |
| [A restore with one machine missing](one-missing-machine.md) | A committed successor is on two machines, so one cannot hide it |
| [The failing seeds of restores](restore-seeds.md) | A seed that passes again proves nothing: three of six were still bugs |
| [Archives' owners](archive-owners.md) | A rehearsal of a restore cannot write or delete in the live archive |
| [An accepted loss deletes nothing](given-up.md) | Copies are set aside until a purge, and a lost end begins a new generation of the fence |
| [Readers beyond a fork](forks.md) | A reader names the segment of its last entry, so the node needs no record of the history that it missed |
| [Copies of a log](log-copies.md) | One client copies for backups, forks and standbys, and the target's sequencer decides each import against its tail |

| The replica library and the config database | |
|---|---|
| [The replica library](replica.md) | A digest finds divergence, and one cursor guards a store of snapshots |
| [A replica that may be wrong](outvoting.md) | Replicas vote through the log, and a snapshot is confirmed before it is written |
| [State on disk](state-on-disk.md) | A state machine saves its position with each batch, and its snapshots share pieces with the one before last |
| [Which snapshots count](reading-back.md) | Those that have been read back, and whose cluster is known or named by the operator |
| [Object stores](object-stores.md) | A call ends when its bytes stop moving, and not after a fixed time |
| [Corrections](corrections.md) | One kind of entry takes a database past a bad entry, and past a loss |
| [Verdicts](verdicts.md) | Replicas list the commands that a loss or a skip could turn, and wait for the operator |
| [The config database](configdb.md) | Applying 150,000 puts a second on one goroutine |
| [Standing in for etcd](standing-in.md) | Large requests and imports go through the log in parts, and members are only a directory |
| [Calls that leave](calls-that-leave.md) | A replica that is cut off refuses calls so that etcd's client takes them elsewhere |

| Operating | |
|---|---|
| [The cluster version](cluster-version.md) | New formats wait for one number, which rises when the operator confirms an upgrade |
| [Security](security.md) | Certificates for nodes and tokens for clients, checked from memory |
| [Operators' mistakes](slips.md) | The node refuses what would destroy entries, and says what would be lost |
| [One status](truth.md) | `status`, `/healthz` and the metrics show the same answers from every node |
| [Findings with codes](findings.md) | One table has every sentence of `status`, and says which advice takes precedence |
| [Metrics and probes](watching.md) | Counting on the loop, and few series for each log |
| [The field's words](vocabulary.md) | A private vocabulary was replaced, and a stranger's ten worst stumbles were mended |
| [Appends wait while thousands of clients connect](reconnection-storms.md) | How the storm fed on itself, and what is left of it under large loads |
| [Readers fall behind, or wait, on busy machines](readers-fall-behind.md) | An open problem under large loads, and the commands that showed it |
| [Ten thousand logs take over 10 s to recover](many-logs-recover-slowly.md) | An open problem under large loads, and the commands that showed it |
| [Smaller choices](smaller-choices.md) | The command line, the OpenAPI description, and documents whose commands are tested |

| The checks | |
|---|---|
| [The models](model.md) | The seal, the handover and the prepared successor in Promela, small enough for `make test` |
| [The simulator](simulator.md) | Whole clusters and their faults from one seed |
| [The search for a linearization](cross-check.md) | Hopeless branches are cut off, so appends of unknown fate do not stall porcupine |
| [`verify`](verify.md) | The promises, checked from outside on real processes |
| [Faults that last](lasting-faults.md) | Service is required while disks are bad and zones are away, and `status` must say so |
| [Clients under faults](clients-under-faults.md) | The shipped client, through bad links, idleness and the deletion of its log |
| [Planted bugs](planted-bugs.md) | Which check catches which mistake |
| [A gate that does not fail by chance](steady-gate.md) | Computing runs first, timed tests get room, and each chance failure is traced |
| [One scheduler for the tests](test-tiers.md) | Each test runs in its own process, longest first, within a budget of cores, memory and disk |
| [Fixed seeds, and a sweep](seeds.md) | Seeds with busy loops, and the plan of every seed that has failed |
| [The databases' tests on a simulated clock](simulated-clock.md) | 166 tests take a tenth of the time, and which stay on real nodes |
| [The benchmark](bench.md) | An open loop that checks every entry in bounded memory |

## The runs

| Measurements | |
|---|---|
| [The figures of 0.3.0](runs/figures-of-0.3.0.md) | Every run behind the manual, beside 0.2.1, Dragonboat and Aeron |
| [The figures between 0.2.1 and 0.3.0](runs/figures-before-0.3.0.md) | Earlier builds, with the clients, copies, the config database and the Kafka gateway |
| [The baseline](runs/baseline.md) | The first whole version, and its figures |
| [An earlier build beside other systems](runs/release.md) | Swaps and failures at peak, beside Dragonboat, Aeron and Kafka |
| [What the fixes after 0.1.0 cost](runs/cost-of-the-fixes.md) | Waiting for witnesses about doubled an append's latency |
| [A large log](runs/large-log.md) | 265 GB in 3,700 segments, through the loss of one machine and then of eight, and a scaled repeat that was read back whole |
| [The run at 2 TB](runs/two-terabytes.md) | Every entry was right through a loss, a retirement and restarts, and two targets of ten were missed |
| [The large log, for 0.3.0](runs/large-log-0.3.0.md) | Every entry of 200 GB was right, twice, on hosts too busy to judge its latencies |
| [Separate machines](runs/separate-machines.md) | What changes when links cost something, and power really goes |
| [Visible on all](runs/visible-on-all.md) | Where the time goes at the peak, and why the target is missed |
| [Sizing](runs/sizing.md) | The measurements behind the sizing guide |
| [The headline after the losses were ended](runs/headline-after-the-losses.md) | Whether those fixes slowed 60,000 TLS clients |
| [The rebuilt data path on separate machines](runs/peak-on-separate-machines.md) | 60,000 TLS clients beside twelve writers and a bare relay, and real losses of power |
| [Where the time goes, on one machine](runs/where-the-time-goes-on-one-machine.md) | The headline's stages, before and after the changes to relaying, pollers and kills |
| [Thirty kills at peak](runs/thirty-kills.md) | Each kill by turns with `94f429be`, the stages, and the slowest seconds |
| [Where the time goes, on separate machines](runs/where-the-time-goes.md) | 60,000 TLS clients and twelve readers on 22 machines: each stage, each fault, and the limits |
| [The headline, many logs, copies and clients](runs/quiet-machine.md) | Every run of `eb374785` on a machine that ran nothing else |
| [What the witnessed rule costs](runs/cost-of-witnessed.md) | Every run of the new default beside 0.2.0, and the figures that 0.2.0 published |
| [The headline, after the fixes that require proof](runs/headline-with-proofs.md) | 60,000 clients beside 0.2.1, three runs each |

| The promises, checked | |
|---|---|
| [The promises, on separate machines](runs/promises-on-separate-machines.md) | An independent record of what clients saw through cuts, swaps and losses of power |
| [The promises, checked again](runs/promises-again.md) | Every scenario on fresh seeds, and a second harness |
| [The promises, checked a third time](runs/promises-a-third-time.md) | Every scenario again, what the testers found and did not reach, and who read what |
| [The promises, after the last fixes](runs/promises-at-the-end.md) | Every scenario, 20,000 seeds and `verify` on the last builds, and what was not run |
| [The promises, once more](runs/promises-once-more.md) | Every scenario at `27a4895`, and the attacks that followed |
| [The promises, after the losses were ended](runs/promises-after-the-losses.md) | The scenarios nearest to the changes, at `3c37280e`, and those that were not run |
| [The promises, for 0.2.0](runs/promises-of-0.2.0.md) | Every scenario, five new ones and 20,000 seeds on the last source, and the four seeds that fail |
| [The promises, for 0.3.0](runs/promises-of-0.3.0.md) | Every scenario, a second checker and the scripts of 0.2.1's bugs, and the one bound that is missed |
| [The promises, after the fixes](runs/promises.md) | Every run of the two recorders, what broke, and what nobody checked |
| [Runs of `verify`](runs/verify.md) | What it and independent recorders found after each piece of work |
| [Why `verify` settled slowly](runs/slow-settling.md) | What it uses, a new member that waited 7 s, and restarts on a starved machine |
| [The sweep](runs/sweep.md) | 210,000 seeds, `verify` and the planted bugs after the new handover, and what is still open |
| [The sweep after older disks](runs/sweep-after-older-disks.md) | 20,000 seeds that put a disk back to any moment, and attacks on real processes |
| [Fresh seeds, for 0.3.0](runs/seeds-of-0.3.0.md) | Which failed, and why |

| Reviews and trials | |
|---|---|
| [The deployments](runs/deployments.md) | What happened under systemd, Podman, Compose, a Kubernetes API server and Ceph |
| [The review](runs/review.md) | Reading what the checks reach least |
| [Checks that had been relaxed](runs/relaxed-checks.md) | A second reader's verdict on each, and the bounds that were put back |
| [The suite](runs/suite.md) | Few clusters at once, and what a starved machine exposed |
| [First use](runs/first-use.md) | Where a newcomer stumbled, on one machine and on five |
| [The guide, followed for 0.3.0](runs/guide-0.3.0.md) | Where a newcomer stopped, and what a shorter manual had lost |
| [What 0.1.0 admitted](runs/admitted.md) | Each limit that its documents listed, and whether it was a bug |
| [What changed in `110b5a70`](runs/release-110b5a70.md) | That release's changes of behaviour |
| [The scheduler and the moved tests, checked](runs/test-suite-checked.md) | The checks before and after, planted bugs, and one test that a simulated clock had weakened |

| New features, attacked | |
|---|---|
| [The database's questions, attacked](runs/verdicts-attacked.md) | What clients saw through skips, losses and restores, and a second reading of the changed tests |
| [Losses, archives and forks](runs/losses-and-forks.md) | What an independent attack on accepted losses, archives and `FORKED` broke |
| [Upgrades, admission, networks and settings](runs/operators-attack.md) | What an independent attack on those broke, and what held |
| [An attack on restores that name their parent](runs/restore-parent-attack.md) | Rehearsals, wrong choices, earlier builds and kills, on real processes |
| [An attack on the fast commit rule](runs/commit-rule-attack.md) | Older disks on real processes, the models, and fresh seeds |
| [Faults in the middle of the balancer's moves](runs/moves-and-drains.md) | Kills, wipes, damage and restores on real processes, and what a drain overlooked |
| [The pooled data path, attacked](runs/pooled-path-attacked.md) | What a reading and the recorder found in the pollers, buffers, credit and shares, and what was not run |
| [An attack on limping followers, slower heartbeats and resting logs](runs/degraded-attacked.md) | Whether handovers flap or faults go unnoticed, in the simulator and on real processes |
| [A second reading of the last changes before 0.2.0](runs/second-reading.md) | Omitted checkpoints, long drains, busy loops and copies of copies, under faults |
| [Switch-overs, and databases in copies and at gaps, attacked](runs/switch-overs-attacked.md) | Promotions under load and faults, replicas that are left behind, and two losses in a row |
| [Repeated changes, inherited fences and the fast rule, attacked](runs/repeated-changes-attacked.md) | A proxy that repeats every request, logs that are made again, and upgrades with many logs |
| [Ages, accepted losses and hidden forks, attacked](runs/ages-losses-and-forks-attacked.md) | Wrong clocks through restarts, restores and upgrades, losses under load, and readers after many restores |
| [The third witness, transfers of etcd's database and five seeds, attacked](runs/third-witness-attacked.md) | Forced choices of witnesses on real processes, what their faults cost, and recorded clients |
| [Moved disks and restore IDs, attacked](runs/moves-and-restore-ids-attacked.md) | Two sites that start each other's machines, moves in turn, and restores with wrong or missing IDs |
| [The fixes for Kubernetes, and the testers' own fixes, attacked](runs/pods-and-later-fixes-attacked.md) | Pods that die, retire and return, clients behind balancers, and nodes that move |
| [Readers and repair, attacked](runs/readers-attacked.md) | A fork that a striped reader could miss, and two ways to starve repair or readers |
| [Three nodes, the memo and the witness, attacked](runs/three-nodes-attacked.md) | The table of what serves and what waits, older disks, and two ways in which a witness did not count |
| [The fourth copy, attacked](runs/fourth-copy.md) | Older disks and rings, lost holders, power cuts and an upgrade, on real processes |
| [Former disks, the oldest version and TLS sessions, attacked](runs/former-disks-and-sessions-attacked.md) | A new disk that had not joined, a confirmation cut short, and sessions at wrong hosts |
| [The path of an append, attacked](runs/append-path-attacked.md) | Crowds of writers, a proxy that repeats streams, and a question that a short window fooled |
| [The roll call and the memo's verdict, attacked](runs/roll-call-and-memo-attacked.md) | Accepted losses across real cuts, and older disks under a memo |
| [Tags and compression, attacked](runs/tags-and-compression-attacked.md) | No read skipped an entry, but one could crash a node |
| [The Kafka gateway and the Java client, attacked](runs/kafka-and-java-attacked.md) | An idle consumer that passed a fork, and a connection that held a gigabyte |
| [The Kafka gateway's IDs, epochs and forgotten producers, attacked](runs/kafka-identity-attacked.md) | An idle librdkafka producer that died, and a mark that was never left |
| [Relays, the longer patience and contended machines, attacked](runs/relays-and-patience-attacked.md) | Heavy loads on shaped links, power cuts, false steal time, and a slow copy that hiccups excused |
| [Retirements beside a ring's last copies, attacked](runs/retirements-attacked.md) | A holder that retired too soon, and a slow join that is not explained |

## The bugs

A review of `66ff66f` listed 97 bugs, and more were found while those were fixed. Each has a page: how it showed, its cause, the fix, its tests and what the fix cost.
Those that are open or only partly fixed are [the known issues](../docs/known-issues.md).

| What a user saw | Which | State |
|---|---|---|
| [One node on an older copy of its directory loses acknowledged entries, and forks Raft](bugs/older-disk-decides.md) | LIM1, a loss | Fixed |
| [A machine that was replaced starts again, and ends or refutes its replacement](bugs/replaced-machine-returns.md) | Found by a tester, an outage | Fixed |
| [A moved node's address is saved before its count](bugs/address-saved-before-count.md) | Found in a review, a hang | Fixed |
| [0.1.0 opens a later build's directories, and refuses a true retry](bugs/old-build-opens-new-directories.md) | Found in a review, a wrong answer | Fixed |
| [Two builds that are both called "unknown" pass for one](bugs/unnamed-builds-pass-for-one.md) | Found in a review, a wrong answer | Fixed |
| [After a confirmation that was cut short, `status` still offers the way back](bugs/confirmation-cut-short.md) | Found by a tester, a wrong status | Fixed |
| [After 64 restarts of a replica, four of five nodes wait for an operator](bugs/restarts-forget-witnesses.md) | Found later, a hang | Fixed |
| [A node forgets that an operator has vouched for its disk](bugs/vouch-forgotten.md) | Found by a test, a hang | Fixed |
| [One of two voters is gone, and `status` names no way out](bugs/status-names-no-restore.md) | Found later, a broken promise | Fixed |
| [A replica whose disk loses its last moments cuts acknowledged entries off the log](bugs/disk-loses-last-writes.md) | LIM2, a loss | Fixed |
| [A member of the `etcd` protocol whose disk loses its last write loses an acknowledged entry](bugs/raft-member-loses-last-write.md) | LIM2, Raft's half, a loss | Fixed |
| [A member whose disk lost a write, and then fails one, forgets its floor](bugs/floor-reached-before-sync.md) | Found in a review, leading to a loss | Fixed |
| [A member that joins an idle cluster never gets its vote](bugs/idle-learner.md) | Found later, a hang | Fixed |
| [A learner that is killed as it starts waits for word from nobody](bugs/learner-killed-at-start.md) | Found by a tester, a hang | Fixed |
| [A sound member is removed in the moment after a cut heals](bugs/removed-as-cut-heals.md) | Found by a tester, a loss of margin | Fixed |
| [A member whose etcd ports alone are cut keeps its seat](bugs/mute-member-keeps-seat.md) | A2.11, a loss of margin | Fixed |
| [With the tests' `--clock-error`, Raft's leader takes every member for mute, or removes none](bugs/clock-error-misleads-leader.md) | Found by a tester, a wrong status | Fixed |
| [A disk that the other nodes could refute decides a tail, if every replica answers](bugs/unvouched-disk-decides.md) | LIM3, a loss | Fixed |
| [Five nodes are shut down in turn, and four of them never start again](bugs/store-shrinks-to-two.md) | LIM5, a hang | Fixed |
| [On three nodes, one was cut off and another dies, and the two that are left do not serve](bugs/three-nodes-shrink-to-two.md) | LIM5 on three or four nodes, a hang | Fixed |
| [Nodes take another cluster's etcd for their own metadata store, and delete data on its word](bugs/foreign-store.md) | STOR1, a loss | Fixed |
| [A late retry with a token landed a second time](bugs/late-retry-lands-twice.md) | LIM4, a wrong answer | Fixed |
| [A named writer that renewed its epoch repeated a token of its earlier run](bugs/renewed-epoch-replays.md) | Found later, a wrong answer | Fixed |
| [A token over bare gRPC landed twice if its writer had once given an epoch](bugs/unnamed-token-lands-twice.md) | Found by a tester, a wrong answer | Fixed |
| [A retry that waited through a pause of all nodes got `EXPIRED`](bugs/pause-uses-up-window.md) | Found by the recorder, a false error | Fixed |
| [A client that has been idle since a failure waits 10 s for a frozen node](bugs/idle-client-waits-for-frozen-node.md) | Found by the recorder, a hang | Fixed |
| [After a long outage of its own, a client waits up to 10 s for each frozen node](bugs/frozen-node-after-long-outage.md) | Found by a tester, a hang | Fixed |
| [A sequencer waits for a node that restarted as it was asked to take over](bugs/delegate-restarts-unnoticed.md) | Found by the simulator, an outage | Fixed |
| [A change that a client had retried elsewhere was made again later, and destroyed entries](bugs/late-change.md) | CLT1, a loss | Fixed |
| [A trim waits for as long as a migration keeps the chain busy](bugs/busy-chain-starves-change.md) | Found later, a hang | Fixed |
| [A new cursor fails with `UNKNOWN` at a node that has just started](bugs/restart-refuses-cursor.md) | Found later, a false error | Fixed |
| [One call deleted two logs](bugs/change-made-twice.md) | Found by a tester, a loss | Fixed |
| [Behind a proxy that repeats a stream, an append landed twice](bugs/proxy-repeats-an-append.md) | Found by reading, a wrong answer | Fixed |
| [Behind a proxy that retries, a cancelled or refused trim was made](bugs/proxy-repeats-a-change.md) | Found by a review, a loss | Fixed |
| [A late change to a cursor acts after a restore, or on the next log of the name](bugs/late-cursor-change.md) | Found in a review, a loss | Fixed |
| [An operator's own etcd goes back, the nodes believe it, and positions are given twice](bugs/own-etcd-goes-back.md) | LIM6, a loss | Fixed |
| [One flipped bit in one embedded etcd member trims a log, or is spread to every copy](bugs/member-bit-rot.md) | STOR3, a loss | Fixed |
| [One damaged etcd member stops a node, says that a key is absent, or applies a write alone](bugs/damaged-member-answers.md) | Found later, a loss | Fixed |
| [A damaged etcd member takes requests while the others are down, and answers them when they return](bugs/damaged-member-answers-late.md) | Found from a tester's lead, a wrong answer | Fixed |
| [One flipped bit hides a record in one etcd member, and an acknowledged entry is replaced](bugs/member-lacks-record.md) | Found by a tester, a loss | Fixed |
| [A machine that is late for a restore makes every node delete the `etcd` protocol's entries](bugs/late-machine-erases-etcd.md) | Found by a tester, a loss | Fixed |
| [One flipped bit in one `node.json` erases the `etcd` protocol on all nodes](bugs/flipped-node-json.md) | Found by a tester, a loss | Fixed |
| [On six nodes, a disk that remembers an earlier five voters forks the metadata store](bugs/older-disk-earlier-voters.md) | Found later, a loss | Fixed |
| [A bad block is never repaired, and status stays healthy](bugs/bad-block-not-repaired.md) | STOR5, leading to a loss | Fixed |
| [Giving up one damaged batch destroys the intact rest of its segment](bugs/loss-drops-intact-entries.md) | LIM8, a loss | Fixed |
| [`accept-loss` on the `etcd` protocol gives up entries that a running member has](bugs/etcd-accept-loss.md) | CORE1, a loss | Fixed |
| [One flipped bit in an archive makes `accept-loss` destroy intact entries](bugs/archive-bit-costs-segment.md) | Found by a tester, a loss | Fixed |
| [A cluster started from copied disks deletes the live archive](bugs/clone-deletes-archive.md) | Found in a review, a loss | Fixed |
| [`archive` goes from three copies to one file without asking](bugs/one-copy-unasked.md) | Found in a review, a risk of loss | Fixed |
| [Another segment's part hides an intact mirror, which `accept-loss` then deletes](bugs/foreign-part-hides-mirror.md) | Found in a review, a loss | Fixed |
| [A slow archive is called damaged, and `status` offers `accept-loss`](bugs/slow-archive-called-damaged.md) | Found in a review, bad advice and a hang | Fixed |
| [A damaged archive serves a batch that a writer has made up inside an entry](bugs/batch-within-an-entry.md) | Found by a tester, a wrong answer | Fixed |
| [Another segment's bytes in an archived part stop `accept-loss`](bugs/foreign-part-stops-accept-loss.md) | Found by a tester, a hang or a loss | Fixed |
| [A directory that is not shared becomes an archive, and `accept-loss` gives up what other nodes can read](bugs/unshared-archive.md) | STOR11, a loss | Fixed |
| [A node that lacks an archive's mount repairs it into its own mount point](bugs/archive-mended-privately.md) | Found by a tester, leading to a loss | Fixed |
| [`status` never names `accept-loss` for an open segment that is damaged on every replica](bugs/damaged-open-segment-advice.md) | Found by a tester, an outage | Fixed |
| [A restore does not find an archived segment whose index is damaged or missing](bugs/restore-needs-index.md) | Found in a review, a loss | Fixed |
| [One boot of most nodes without their `segments` volume ends the metadata store for good](bugs/late-volume.md) | STOR8, a loss | Fixed |
| [After a restore that left a machine out, nothing is scrubbed](bugs/no-scrub-after-restore.md) | STOR10, leading to a loss | Fixed |
| [After a restore without one machine, no new disk or retirement is recorded](bugs/partial-restore-records-nothing.md) | Found by a tester, a loss | Fixed |
| [A restore that loses a machine while it copies the last batches leaves the log stuck](bugs/false-commit-point.md) | CORE3, a wrong answer and a hang | Fixed |
| [A restored log stays read-only, and nothing asks for the vouch that it waits for](bugs/restore-never-asks-for-vouch.md) | A hang, and wrong advice | Fixed |
| [A slow follower of a light log crashes its sequencer's node](bugs/limping-follower-crashes-sequencer.md) | A crash, in no release | Fixed |
| [An idle log blames a follower that has recovered, for ever](bugs/limp-never-forgiven.md) | A wrong penalty, in no release | Fixed |
| [A batch that was in the log failed with an error that matched `ErrStopped`](bugs/landed-batch-reported-stopped.md) | CLT5, a wrong answer | Fixed |
| [An HTTP request that was never served was answered `200 OK`](bugs/http-ok-for-unserved.md) | CLT6, a wrong answer | Fixed |
| [Over HTTP/1.0, a read that was cut short looked whole](bugs/http-read-cut-short.md) | CLT7, a wrong answer | Fixed |
| [An HTTP reader that resumed was given the entries of the next log of the name](bugs/http-resume-in-next-log.md) | CLT8, a wrong answer | Fixed |
| [A trim that was withdrawn at the wrong moment refused cursors at entries that stayed](bugs/withdrawn-trim-refuses-cursor.md) | Found in a review, a wrong answer | Fixed |
| [A late swap silently undoes one that was confirmed](bugs/late-swap-undoes-swap.md) | CORE7, a wrong answer | Fixed |
| [A swap that was given up undoes a later one](bugs/given-up-swap-undoes-later.md) | Found by a tester of the clients, a wrong answer | Fixed |
| [`archive` and `migrate` report success when another command has replaced their move](bugs/move-reports-anothers-success.md) | Found by a tester, a wrong answer | Fixed |
| [A batch that failed or was stopped is later said to have landed](bugs/failed-batch-said-to-have-landed.md) | Found from a tester's lead, a wrong answer | Fixed |
| [A swap that gave way long ago is reported as made](bugs/forgotten-swap-reported-made.md) | Found by a tester's reading, a wrong answer | Fixed |
| [A replica that has seen one check since its snapshot gives up what an absent one holds](bugs/one-check-forgets-holder.md) | Found in a review, a loss | Fixed |
| [Of two `log policy` commands at once, one undoes the other](bugs/policy-update-lost.md) | Found by a tester, a loss | Fixed |
| [An accepted loss forgets a fence that was raised before the lost positions](bugs/loss-forgets-fence.md) | CORE8, a wrong answer | Fixed |
| [An accepted loss destroys the copies that return](bugs/loss-deletes-returning-copies.md) | Found in a review, a loss | Fixed |
| [`status` offers `accept-loss` for an archive that no node has mounted](bugs/unmounted-archive-called-lost.md) | Found by a tester, bad advice | Fixed |
| [`accept-loss` reports a gap that the log does not make](bugs/loss-of-a-known-end.md) | Found by a test, a wrong answer | Fixed |
| [A repeated `accept-loss` reports less than was lost](bugs/retried-loss-omits-holes.md) | Found by a tester, a wrong answer | Fixed |
| [An accepted loss lets a segment's earlier copies be deleted](bugs/loss-deletes-earlier-copies.md) | Found by a tester, a loss | Fixed |
| [A replaced copy is deleted, though it has become the only intact one](bugs/replaced-copy-was-the-last.md) | Found by a tester, a loss | Fixed |
| [Mending an archive overwrites batches that were given up](bugs/mending-overwrites-given-up.md) | Found by a tester, a loss | Fixed |
| [`log backup --follow` moves its cursor past a part that is not durable](bugs/listed-is-not-durable.md) | Found by a model testing backups, a loss | Fixed |
| [`accept-loss` says that positions are lost, and the log then finds its end](bugs/loss-that-is-not-made.md) | Found by a tester, a wrong answer | Fixed |
| [`accept-loss` does not say that an archive is only out of reach](bugs/dry-run-hides-unreachable-archive.md) | Found by a tester, a wrong answer | Fixed |
| [An upgraded log keeps the fast commit rule](bugs/upgraded-log-keeps-fast.md) | Found in a review, a loss | Fixed |
| [The Go client keeps a writer for every log](bugs/idle-logs-keep-writers.md) | Found in a review, a leak | Fixed |
| [Brackets in a data directory's name stop a restart](bugs/path-taken-for-pattern.md) | Found in a review, an outage | Fixed |
| [A rollout outruns the caches of names](bugs/rollout-outruns-name-caches.md) | Found in a review, a stall | Fixed |
| [An updated secret keeps etcd members from starting](bugs/secret-update-empties-certs.md) | Found in a review, a stall | Fixed |
| [A StatefulSet that has shrunk cannot grow again](bugs/retired-pod-never-returns.md) | Found in a review, a stall | Fixed |
| [Another spelling of the endpoints turns stripes off](bugs/endpoints-spelled-differently.md) | Found in a review, a slowdown | Fixed |
| [A token's file from Windows looks like an outage](bugs/token-file-from-windows.md) | Found in a review, a misleading error | Fixed |
| [A log on `etcd` crawls after a member joins](bugs/etcd-throttled-after-new-member.md) | Found under load, a stall | Fixed |
| [Followers lag while the sequencer is cut from the stripe servers](bugs/stripe-server-cut-from-sequencer.md) | Found under load, a stall | Fixed |
| [A connection that holds nothing is charged for bytes that it has sent](bugs/acknowledged-bytes-count-twice.md) | Found by a test that failed now and then, a wrong estimate | Fixed |
| [Why a restore cannot go on comes and goes in status](bugs/rebuild-failure-comes-and-goes.md) | Found by a test that failed now and then, a misleading status | Fixed |
| [Overlong hellos can take a gigabyte of a replica's memory](bugs/long-hellos-fill-replica.md) | Found by a test that failed now and then, a broken bound | Fixed |
| [A lost or trimmed position hides a fork](bugs/gap-hides-fork.md) | Found by a tester, a wrong answer | Fixed |
| [After an upgrade, a standby that was restored twice says `FORKED` for `TRIMMED`](bugs/upgraded-standby-says-forked.md) | Found by a model testing the operator's tools, a wrong answer | Fixed |
| [A trimmed copy tells a reader of its source of a fork that never was](bugs/trimmed-copy-says-forked.md) | Found by a model testing standbys, a wrong answer | Fixed |
| [0.2.0 serves wrong entries from a newer archive](bugs/old-build-misreads-archive.md) | Found by a model testing a fix, a wrong answer | Fixed |
| [A reader at the trim point is told of a fork that never was](bugs/false-fork-at-trim-point.md) | Found by a tester, a wrong answer | Fixed |
| [After a lost end, a deposed leader appends again](bugs/lost-end-admits-old-leader.md) | Found in a review, a wrong answer | Fixed |
| [A raise of the fence is acknowledged and not made](bugs/digest-omits-generation.md) | Found in a review, a wrong answer | Fixed |
| [A restore undoes a trim that was acknowledged](bugs/restore-undoes-trim.md) | LIM7, a wrong answer | Fixed |
| [A restore takes cursors back to the backup or loses them, and a trim can then pass a reader](bugs/restore-loses-cursors.md) | A1.17, a loss | Fixed |
| [A restore forgets a log that was made in the cluster's first moments](bugs/restore-forgets-first-log.md) | LIM9, a loss | Fixed |
| [A rehearsal can become an archive's owner, and a deletion can land after a takeover](bugs/archive-ownership.md) | A1.22, a loss | Fixed |
| [Some restores with one machine missing wait until an operator gives entries up](bugs/repeated-restores-wait.md) | A2.9, a loss | Fixed |
| [Two restores that each accept a loss go on at the same position](bugs/two-restores-one-position.md) | Found later, a wrong answer | Fixed |
| [After an accepted loss, a plain `Append` could get `EXPIRED` at once](bugs/expired-after-loss.md) | SUITE4, a wrong answer | Fixed |
| [`status --wait` passes a restarted node that has lost its copies](bugs/status-before-audit.md) | STOR13, a wrong answer | Fixed |
| [Under a partial cut `status` says that a log does not serve, while it does](bugs/status-false-outage.md) | REC7, a wrong answer | Fixed |
| [With a few locks contended at once, no waiter on that replica is granted its lock again](bugs/lock-deadlock.md) | DB1, a hang | Fixed |
| [A lock has two holders after a cut mends](bugs/lock-two-holders.md) | DB5, a wrong answer | Fixed |
| [A lock of etcd's client recipes has two holders after a cut mends](bugs/client-recipe-frees-lock.md) | Found beside DB5, a wrong answer | Fixed |
| [After two `Lock` calls were given up at a cut-off replica, nobody can get the lock](bugs/lock-nobody-holds.md) | Found later, a hang | Fixed |
| [A client recipe's lock comes back after its unlock, and nobody holds it](bugs/recipe-lock-nobody-holds.md) | Found by a tester of the clients, a hang | Fixed |
| [A policy that limits cursors trims a database's log past its newest snapshot](bugs/trim-passes-snapshot.md) | DB8, a loss | Fixed |
| [A rehearsal's snapshot stops the live database, or silently replaces it](bugs/rehearsal-snapshots.md) | DB2, a loss, a wrong answer and a crash | Fixed |
| [A database passes over its snapshots if a restore's backup is older than the restore before](bugs/lost-clusters-snapshots.md) | Found in a review, a loss | Fixed |
| [Healthy replicas take acknowledged writes back, long after a loss that they had passed](bugs/writes-beyond-gap-taken-back.md) | DB4, a loss | Fixed |
| [Replicas exit when a restore voids their access token, with writes that only they held](bugs/replica-exits-without-token.md) | DB3, a loss | Fixed |
| [Replicas that stopped an entry apart keep none of what the log has lost](bugs/replicas-one-entry-apart.md) | DB9, a loss | Fixed |
| [Writes that only one replica holds are taken back after a loss](bugs/lone-holder-taken-back.md) | Found in a review, a loss | Fixed |
| [A replica that starts from a copy of another's snapshots has no cursor, and a trim destroys the database](bugs/replica-without-cursor.md) | Found later, a loss | Fixed |
| [A replica of a deleted log trims the next log of that name](bugs/replica-trims-next-log.md) | Found later, a loss | Fixed |
| [The skip that an error asks for takes acknowledged commands away](bugs/raftfsm-blames-batch.md) | DB12, a loss | Fixed |
| [The Raft example loses an acknowledged append when a server returns with an empty disk](bugs/raftloglet-wiped-server.md) | DB11, a loss | Fixed |
| [A replica runs out of memory while the snapshot store hangs](bugs/hung-snapshot-store.md) | DB6, a crash | Fixed |
| [One transaction stops every replica, and again at every start](bugs/slow-transaction.md) | DB7, a hang | Fixed |
| [A lease ends sooner than TimeToLive said, never ends, or misses its grace](bugs/lease-clocks.md) | DB10, a wrong answer, a hang and a broken promise | Fixed |
| [After a network outage a lease ends before its holder's replica has connected again](bugs/lease-ends-before-reconnection.md) | Found later, a broken promise | Fixed |
| [A lease ends while full disks keep its holder from renewing](bugs/lease-expires-beside-renewal.md) | DB17, a wrong answer | Fixed |
| [An observer at a replica that is cut off keeps the old leader](bugs/observer-keeps-old-leader.md) | DB13, a wrong answer | Fixed |
| [Revisions are reused after a loss that takes the import, and a request for progress gets no answer](bugs/revisions-reused.md) | DB16, a wrong answer and a broken promise | Fixed |
| [After a loss or a skip, later writes take revisions that were given out](bugs/displaced-writes-reuse-revisions.md) | Found by a tester of the clients, a wrong answer | Fixed |
| [One unreadable snapshot makes the whole store useless](bugs/unreadable-snapshot.md) | DB14, a hang | Fixed |
| [A bucket's listing is not sorted on SeaweedFS](bugs/unsorted-listing.md) | Found by `make s3-tests`, a broken promise | Fixed |
| [A stalled download hangs a database replica](bugs/stalled-snapshot-download.md) | Found later, a hang | Fixed |
| [A damaged snapshot counts among the two that are kept](bugs/damaged-snapshot-counts.md) | Found later, leading to a loss | Fixed |
| [An interrupted snapshot stays in the bucket](bugs/interrupted-upload-stays.md) | Found later, a leak | Fixed |
| [A gateway's web page passes for an empty bucket](bugs/web-page-is-empty-listing.md) | Found by a tester, a wrong answer | Fixed |
| [`lost+found` stops a database from starting](bugs/lost-and-found-stops-database.md) | Found later, an outage | Fixed |
| [A damaged snapshot beyond a gap keeps new replicas from starting](bugs/damaged-snapshot-beyond-gap.md) | DB15, a hang | Fixed |
| [A stranger sends 1.2 MB, and a node or a database replica grows past 1.5 GiB](bugs/unread-refusals.md) | SEC1, a crash | Fixed |
| [A database's certificate passes for a member of the metadata store, and writes any key](bugs/database-certificate-as-member.md) | SEC3, access | Fixed |
| [A log's name with a slash leaves a node unable to read the metadata store](bugs/slash-in-log-name.md) | SEC2, a hang | Fixed |
| [Strangers at the ports between nodes stop the metadata store, or hold 1.7 GiB](bugs/strangers-at-peer-ports.md) | SEC7, a hang and a crash | Fixed |
| [Any access token makes a node hold 2 GiB by compressed requests](bugs/compressed-requests.md) | SEC4, a crash | Fixed |
| [Errors that are never read take a node far beyond `--memory`](bugs/errors-quote-long-names.md) | SEC5, a crash | Fixed |
| [Padded appends to a stuck log take a node far beyond `--memory`](bugs/padded-appends.md) | SEC11, a crash | Fixed |
| [Idle strangers lock out new clients and `/livez`](bugs/idle-strangers.md) | SEC8, a hang | Fixed |
| [One reader's slow bodies get other principals' HTTP appends refused](bugs/slow-http-bodies.md) | SEC9, a broken promise | Fixed |
| [The deduplication tables of many logs pass `--memory`, and again after a restart](bugs/deduplication-memory.md) | SEC10, a crash | Fixed |
| [Nothing bounds the logs that the admin of a prefix makes](bugs/unbounded-logs.md) | SEC14, a crash | Fixed |
| [A `db-read` token's watches take an empty replica to 2 GB](bugs/watches-fill-replica.md) | SEC12, a crash | Fixed |
| [A web page can use a database that has no certificates](bugs/web-page-uses-database.md) | SEC13, access | Fixed |
| [A node that is cut off from the metadata store accepts a revoked access token](bugs/revoked-token-at-cut-off-node.md) | A4.1, access | **Partly fixed** |
| [A retired machine's key still opens every port](bugs/retired-key.md) | A4.7, access | **Partly fixed** |
| [A log on `etcd` fills the disks to the last byte, and no trim revives the cluster](bugs/etcd-fills-disks.md) | CORE2 and STOR2, a hang | Fixed |
| [One node with a slow uplink can stop a log on `etcd` for as long as that lasts](bugs/slow-uplink-stops-log.md) | Found later, an outage | Fixed |
| [A node with a slow downlink keeps the others from taking over a log](bugs/slow-node-hogs-takeover.md) | Found by a tester, an outage | Fixed |
| [With a slow link and a second fault, or with every link slow, a log may stall for over 10 s](bugs/slow-links-stall-log.md) | Found by testers, an outage | **Open** |
| [A Raft leader whose uplink is slow keeps the lead, and stops every log on `etcd`](bugs/slow-uplink-keeps-raft-lead.md) | Found by a tester, an outage | Fixed |
| [A sequencer that was slow only to receive kept its log](bugs/slow-to-receive.md) | A2.15, an outage | Fixed |
| [After an overload of slow links, a log stays at a quarter of its rate](bugs/overload-collapse.md) | REC1, an outage | Fixed |
| [Callers that replace their writer at each timeout keep a cluster stalled after the cause is gone](bugs/impatient-writers.md) | CLT12, a hang | Fixed |
| [A follower that is far behind never catches up while round trips vary](bugs/reader-never-catches-up.md) | CLT4, a broken promise | Fixed |
| [Many followers that are far behind stall the appends on a full link](bugs/catch-up-starves-appends.md) | Found later, an outage | Fixed |
| [On a nearly saturated machine with many followers, a backlog of appends takes over a minute to go](bugs/backlog-drains-slowly.md) | Found by a benchmark, a slowdown | Fixed |
| [Followers that are far behind delay the appends on a full link by a third of a second](bugs/catch-up-slows-appends.md) | Found later, a slowdown | Fixed |
| [An etcd that has reached its quota stays stopped after a trim, or for good](bugs/etcd-quota-alarm.md) | CORE10 and STOR7, a hang | Fixed |
| [A slow disk under the `etcd` protocol's leader stops its logs for half a minute](bugs/limping-etcd-leader.md) | SUITE1, an outage | Fixed |
| [When every disk is slow, handovers go round for ever and the log serves nothing](bugs/all-disks-slow.md) | CORE6, a hang | Fixed |
| [A directory archive that hangs stops reads, the repair of other logs, and shutdown](bugs/hung-archive.md) | STOR4, a hang | Fixed |
| [A swap that cannot be met stays pending for ever, and blocks every repair and roll of its log](bugs/unmet-swap.md) | CORE5, a hang | Fixed |
| [A swap that loses its new sequencer and most of its new replicas blocks every handover](bugs/successor-lost-in-swap.md) | A2.4, a hang | **Partly fixed** |
| [A successor that is stuck says for ever that it is working, and nobody takes over](bugs/stuck-successor.md) | Found later, a hang | Fixed |
| [After a port was closed to one side, nodes stayed cut off for as long again](bugs/reopened-port.md) | CORE4, a broken promise | Fixed |
| [Busy writers that could not reach the sequencer held up every other call of their client](bugs/busy-writers-dial.md) | CLT2, a hang | Fixed |
| [After a loss of power, the clients of one process redialled until none got through](bugs/crowd-redials.md) | Found later, an outage | Fixed |
| [Clients never returned to a restarted node, so each fault overfilled the others](bugs/restarted-nodes-stay-empty.md) | Found later, a slowdown | Fixed |
| [On a slow link, a large append was never acknowledged and a read never ended](bugs/slow-link.md) | CLT3, a hang | Fixed |
| [Repair takes the last free space, and every log stops until an operator trims](bugs/repair-takes-last-space.md) | REC5, a broken promise | Fixed |
| [With no space at all, tail checks and reads stop at the next handover](bugs/no-space-stops-reads.md) | REC6, a hang | **Partly fixed** |
| [A write that the file system fails spoils its copy until the node restarts](bugs/failed-write-spoils-copy.md) | A2.6, a hang | Fixed |
| [A node that reaches only the metadata store stops the repair of its segments for ever](bugs/deaf-node-cancels-repair.md) | STOR6, a hang | Fixed |
| [When every disk is slow, no node is admitted and no archived segment is deleted](bugs/slow-manifests.md) | Found later, a hang | Fixed |
| [The scrub of a large archive slows repair a thousandfold](bugs/scrub-starves-repair.md) | SUITE2, a broken promise | Fixed |
| [A log with a long chain cannot be given a policy, or have a loss accepted](bugs/long-chain-message.md) | STOR9, a broken promise | Fixed |
| [While only the sequencer's node cannot reach the metadata store, nothing repairs or swaps its log](bugs/sequencer-without-store.md) | CORE11, a broken promise | Fixed |
| [The `etcd` protocol's members defragment together, and the log stops meanwhile](bugs/members-defragment-together.md) | CORE13, a broken promise | Fixed |
| [Under an overload of the `etcd` protocol a node passes its `--memory`](bugs/etcd-overload-memory.md) | A3.2, a crash | **Partly fixed** |
| [A failed read of etcd's mapped database ends the whole node](bugs/mapped-file-read-fails.md) | A3.1, a crash | **Open** |
| [One flipped bit in a page of an embedded etcd's database ends the whole node at every start](bugs/damaged-page-crashes-node.md) | Found by a tester, a crash | Fixed |
| [One flipped bit in an etcd member's list of members stops a sound member on another node](bugs/member-list-bit-rot.md) | Found from a tester's lead, an outage | Fixed |
| [A scrub that ends as a damaged database arrives lets the member answer](bugs/scrub-clears-new-damage.md) | Found in a review, leading to a wrong answer | Fixed |
| [Measuring an etcd member's backlog can end the node as a new leader shortens its log](bugs/backlog-reads-beyond-log.md) | Found in a review, a crash | Fixed |
| [After a plain kill on a busy machine, a sound member panics as it starts, and may be thrown away](bugs/member-panics-at-restart.md) | Found by a tester, an outage | Fixed |
| [A successor whose driver died keeps its nodes from retiring](bugs/orphaned-successor-blocks-retire.md) | CORE14, a hang | Fixed |
| [In a ring of cuts, a read that needs the tail waits for up to 18 s](bugs/ring-reads-wait.md) | REC4, an outage | Fixed |
| [After a long outage, each machine that was still silent cost a client 10 s more](bugs/silent-endpoints.md) | CLT13, a broken promise | Fixed |
| [Under an overload, a stream's request is neither answered nor refused for 20 s or more](bugs/request-waits-unread.md) | REC9, a broken promise | **Partly fixed** |
| [Keys that were long idle kept every fresh one out of a node that was short of memory](bugs/idle-keys-fill-memory.md) | Found later, a hang | Fixed |
| [A client that is cut off for longer than the window gets `EXPIRED`, which is not retryable](bugs/cut-off-writer-expires.md) | REC8, a broken promise | **Partly fixed** |
| [An idle writer whose spare had lost power got `EXPIRED` after an accepted loss](bugs/silent-spare-hides-loss.md) | Found in a review, a broken promise | **Partly fixed** |
| [The Python client left a task behind for each gRPC connection that a node ended](bugs/python-leaves-tasks.md) | Found later, a leak | Fixed |
| [Deleting a log goes round for ever if one sound disk is slower than the rest](bugs/endless-deletion.md) | CORE9, a hang | Fixed |
| [A deletion that was abandoned stops its log at the next restore](bugs/abandoned-deletion.md) | Found later, a loss | Fixed |
| [Idle copies use up a low limit on open files](bugs/idle-copies-use-files.md) | STOR12, a hang | Fixed |
| [Beyond 4,104 followers or writers in one client, the rest got nothing and no error](bugs/many-followers.md) | CLT9, a hang | Fixed |
| [A valid layout makes an idle log roll for ever](bugs/endless-roll.md) | CORE12, a hang | Fixed |
| [A long `append --writer` with a condition could not be run again](bugs/conditional-append-rerun.md) | CLT10, a broken promise | Fixed |
| [A name that was not UTF-8 made the Go client leave healthy nodes without end](bugs/name-not-utf8.md) | CLT11, a hang | Fixed |
| [A replica that was paused drops out of its segment](bugs/replica-blames-link-for-pause.md) | SUITE3, a delay | Fixed |
| [A rolling upgrade stops a replica of 0.1.0 that was away for three seconds](bugs/upgrade-forgets-older-replica.md) | Found by a tester, an outage | Fixed |
| [A `db-read` token's unread answers take a replica far beyond its quota](bugs/unread-ranges-fill-replica.md) | Found beside SEC12, a crash | Fixed |
| [Replicas exit when the nodes answer without their log, with writes that only they held](bugs/replica-exits-without-log.md) | Found by a tester, a loss | Fixed |
| [`Lock` calls in JSON that share a lease fail, for Node's `fetch` or in HTTP/1.0](bugs/json-locks-share-lease.md) | Found by a tester, an error | Fixed |
| [After a skip or a loss, a recipe that waits takes a lock that is held](bugs/moved-key-takes-lock.md) | Found in a review, a wrong answer | Fixed |
| [After a loss, a replica whose store is not mounted gives up what its snapshots hold](bugs/unmounted-store-gives-up.md) | Found in a review, a loss | Fixed |
| [A batch is said to be `OUT_OF_SEQUENCE`, though an earlier attempt can still land](bugs/out-of-sequence-not-final.md) | Found in a review, a wrong answer | Fixed |
| [After a loss, a replica gives up what another of the same name holds](bugs/replicas-share-a-name.md) | Found in a review, a loss | Fixed |
| [After a forced skip the older snapshot is useless, and a skip can stop every replica](bugs/skip-spoils-fallback.md) | Found by a tester of the clients, an outage | Fixed |
| [A skip or a loss of other keys undoes compare-and-swaps and unlocks](bugs/skip-rejudges-locks.md) | Found later, a loss | Fixed |
| [An accepted loss turns transactions that the log still has](bugs/loss-turns-transactions.md) | Found later, a loss | Fixed |
| [`db skip` takes away a write that was acknowledged moments ago](bugs/skip-outruns-reports.md) | Found by a tester, a loss | Fixed |
| [`db skip` takes away a write whose replica died before it reported](bugs/skip-of-a-dead-replicas-write.md) | Found by a tester, a loss | Fixed |
| [Until `db upgrade`, a skip of other keys undoes a comparison inside a take](bugs/take-lost-its-stamp.md) | Found by a tester, a loss | Fixed |
| [A command that fails only when it is judged again cannot be skipped](bugs/rejudged-command-cannot-be-skipped.md) | Found by a tester, an outage | Fixed |
| [Replicas wait for ever on a question that the log has lost](bugs/question-outlives-its-correction.md) | Found by a tester, an outage | Fixed |
| [Some commands are judged again without being listed](bugs/rejudged-but-not-listed.md) | Found by a tester, a wrong answer | Fixed |
| [After an import from beyond the clock, a revision is reused or a key's revision falls](bugs/moved-keys-outrun-the-jump.md) | Found by a tester, a wrong answer | Fixed |
| [Two database replicas that disagree both keep answering](bugs/tied-replicas-answer.md) | Found later, a wrong answer | Fixed |
| [No snapshot follows a correction if the second replica starts late](bugs/snapshot-after-correction-dropped.md) | Found by a test, a broken promise | Fixed |
| [A snapshot that lands late, without its files, takes the place of a whole one](bugs/overtaken-snapshot-lacks-files.md) | Found in a review, leading to a loss | Fixed |
| [A read of the last entries before a position fails at an earlier gap](bugs/last-meets-earlier-gap.md) | Found by a tester, a broken promise | Fixed |
| [Writes that are on their way together take the config database past its quota](bugs/quota-in-flight.md) | A3.4, a broken promise | **Partly fixed** |
| [While replicas restart in turn, trims come late or not at all](bugs/restarts-put-snapshots-off.md) | Found later, a broken promise | Fixed |
| [After a restore without one machine, logs go on seconds later than promised](bugs/restore-oversleeps.md) | Found later, a broken promise | Fixed |
| [A client certificate's expiry does not end a database's stream](bugs/expired-certificate-keeps-stream.md) | A4.6, access | Fixed |
| [A restore brings back an access token that was revoked after the backup](bugs/restore-revives-token.md) | A4.2, access | Fixed |
| [One principal's appends fill the disks, and every log's appends are refused](bugs/appender-fills-disks.md) | A4.3, access | **Partly fixed** |
| [One principal's connections lock out the others and `/livez`](bugs/principal-takes-every-connection.md) | Found by attacking SEC8, a hang | Fixed |
| [A stranger takes a database replica to 4 GiB by large frames or a padded ClientHello](bugs/strangers-large-frames.md) | Found by attacking SEC1 and SEC7, a crash | Fixed |
| [A config file's setting means something other than what was typed](bugs/settings-misread.md) | Found in a review, a wrong answer | Fixed |
| [Free space is overstated 256 times on virtiofs](bugs/free-space-overstated.md) | Found in a review, an outage | Fixed |
| [One silent name server locks clients and restarted nodes out](bugs/silent-name-server.md) | Found in a review, an outage | Fixed |
| [`HTTPS_PROXY` stops the metadata store](bugs/proxy-variable-stops-metadata.md) | Found in a review, an outage | Fixed |
| [Clients cannot connect through HAProxy's gRPC mode](bugs/proxy-that-hangs-up.md) | Found in a review, a broken promise | Fixed |
| [An operator's own etcd fills while `status` says healthy](bugs/own-etcd-fills-unnoticed.md) | Found in a review, an outage | Fixed |
| [Reading a restored, read-only log waits 30 s and fails](bugs/read-only-log-called-silent.md) | Found in a review, a hang and a misleading error | Fixed |
| [An append of 6 MB by gRPC is retried for ever](bugs/oversized-request-retried.md) | Found in a review, a hang | Fixed |
| [A log's ID does not survive jq, nor a binary entry the command line](bugs/ids-and-entries-do-not-round-trip.md) | Found in a review, misleading answers | Fixed |
| [A modest client loses its connection along with the greedy ones](bugs/modest-client-evicted.md) | Found later, a broken promise | Fixed |
| [While every disk is slow, a log on `etcd` answers no read for over 10 s](bugs/etcd-on-slow-disks.md) | Found later, an outage | **Partly fixed** |
| [While every disk is slow, the metadata store answers nothing, and no handover ends](bugs/store-on-slow-disks.md) | Found by the suite, a hang | Fixed |
| [When only `fsync` is slow, the metadata store stops for over a minute](bugs/only-fsync-slow.md) | Found by a tester, a hang | Fixed |
| [A reused token was acknowledged for other entries, if those end in their own CRC-32C](bugs/reused-token-acknowledged.md) | Found by a tester, a loss | Fixed |
| [A restore carried out a retirement that had been canceled](bugs/restore-revives-retirement.md) | Found by a tester, a broken promise | Fixed |
| [With access control, a client stays at a node that is cut off or retired](bugs/client-stays-at-suspended-node.md) | Found by a model testing retirements, a stall | Fixed |
| [A client goes back and forth between a cut-off node and a dead one](bugs/client-never-leaves-cut-node.md) | Found by a tester, a hang | Fixed |
| [A restore refused the cluster's own backup on a node that had joined later](bugs/own-backup-refused.md) | Found by a tester, a wrong refusal | Fixed |
| [`metadata backup --store-lost` said that nothing would be lost, though older segments were gone](bugs/store-lost-says-nothing-lost.md) | Found by a tester, a wrong answer | Fixed |
| [After a restore of three nodes, a segment keeps two copies for ever](bugs/restore-leaves-short-group.md) | Found by a tester, a hang | Fixed |
| [A new member gives its membership up because another lags](bugs/new-member-meets-laggard.md) | Found by the suite, a delay | Fixed |
| [A slow disk is cleared because the others are busy](bugs/slow-disk-cleared-by-others.md) | Found by the suite, a delay | Fixed |
| [An older `log promote` copies entries without their tags](bugs/old-promote-drops-tags.md) | A model testing the clients, a loss | Fixed |
| [Over HTTP, `STALE` never has `not_made`](bugs/http-stale-lacks-not-made.md) | A model testing the clients, a wrong answer | Fixed |
| [Just after a vouch, `db status` asks for another](bugs/db-status-asks-for-a-second-vouch.md) | A model testing the clients, a wrong answer | Fixed |
| [Java's reader, and two examples, take another history's tail for their own](bugs/position-of-another-history.md) | A model testing the clients, a wrong answer | Fixed |
| [A node that is short of memory closes a modest client's connection too](bugs/closed-reader-waits-for-guard.md) | Found by reading, a stall | Fixed |
| [A greedy client's ended calls keep their memory, so a node closes every connection](bugs/ended-calls-keep-memory.md) | The suite, an overrun of memory | Fixed |
| [A restore from a backup that is older than an accepted loss can undo that loss](bugs/old-backup-undoes-loss.md) | A model attacking the search for late entries, a wrong answer and a loss | Fixed |
| [A node that is cut off gives up entries that the others have](bugs/loss-through-lone-node.md) | Found by the suite, a loss | Fixed |
| [`accept-loss` advises giving up what a restarting holder has](bugs/loss-while-holder-restarts.md) | Found by the suite, wrong advice | Fixed |
| [Entries that only a ring has are given up, and not saved](bugs/ring-forgets-given-up-entries.md) | Found by the suite, a loss | Fixed |
| [A node retires while its ring has the last copy of entries that a restore keeps](bugs/holder-retires-with-last-copy.md) | Found by the simulator, a loss | Fixed |
| [A holder retires before it has set aside what was given up](bugs/holder-retires-before-setting-aside.md) | Found by a tester, a loss | Fixed |
| [A move that was canceled or replaced still landed](bugs/replaced-move-still-lands.md) | Found by a tester, a loss | Fixed |
| [A rebuild took the copies of an accepted loss, which were then deleted](bugs/rebuild-takes-salvaged-copies.md) | Found by the suite, a loss | Fixed |
| [An upgrade from 0.1.0 stops half way if a log has an archive policy](bugs/upgrade-stops-at-archive.md) | Found by a tester, a hang | Fixed |
| [During a restore, `GetChain` gives sealed segments other bounds than they had](bugs/provisional-segment-bounds.md) | Found later, a wrong answer | Fixed |
| [A restore admits a node that only one other had recorded](bugs/restore-admits-unrecorded-node.md) | Found later, a loss | Fixed |
| [A restore forgets the accepted loss of a sealed segment](bugs/restore-forgets-loss.md) | Found later, a loss | Fixed |
| [A restore takes a rehearsal's archived segment for the end of the live log](bugs/rehearsal-replaces-live-log.md) | Found by a tester, a loss | Fixed |
| [A restore of older disks leaves out what was archived since](bugs/older-disks-drop-archive.md) | Found in a review, a loss | Fixed |
| [A restore of the live disks goes on from a clone's archive or backup](bugs/clone-passes-for-live.md) | Found later, a loss | Fixed |
| [A restore goes on from a clone's archive if the live segment has lost its first stripe](bugs/clone-displaces-undescribed-segment.md) | Found by the suite, a loss | Fixed |
| [A restore takes a clone's archived segments if nothing is left of the live ones](bugs/clone-continues-lost-segment.md) | Found in a review, a wrong answer | Fixed |
| [A restore asks for an accepted loss because a segment with no entries is gone](bugs/restore-misses-idle-segment.md) | Found by the suite, a false refusal | Fixed |
| [A restore without one machine gave up the entries of a log that had only just been made](bugs/new-log-needs-missing-machine.md) | Found in a review, a loss | Fixed |
| [A restore deletes the archived segments of another past](bugs/restore-deletes-other-past.md) | Found later, a loss | Fixed |
| [A restore leaves acknowledged entries in files that nothing lists](bugs/unclaimed-copies-unlisted.md) | Found later, a loss | Fixed |
| [After a restore, a new disk cannot reach the `etcd` members that are left](bugs/restore-misses-etcd-members.md) | Found later, an outage | Fixed |
| [Older disks miss an archive that was first used after they were copied](bugs/older-disks-miss-archive.md) | Found in a review, a loss | Fixed |
| [After a restore, `accept-loss` gives up what an archive or a running `etcd` member has](bugs/loss-before-places-are-listed.md) | Found by a tester, a loss | Fixed |
| [A restore with every disk brings an older policy back](bugs/restore-takes-stale-policy.md) | Found in a review and by a tester, a wrong answer | Fixed |
| [A machine of a restore that was lost brings its history back in the place of the log's](bugs/abandoned-restore-returns.md) | Found by a tester, a loss | Fixed |
| [After a restore, `accept-loss` keeps an entry that may never have been in the log](bugs/remnant-believes-dropped-successor.md) | Found by the simulator, a wrong answer | Fixed |
| [After `accept-loss` of an open segment, readers still wait at its hole](bugs/repair-overtakes-fillers.md) | Found by the simulator, a hang | Fixed |
| [With an own etcd, a second restore goes on from the keys that it was to replace](bugs/second-restore-takes-old-keys.md) | Found by a tester, a loss | Fixed |
| [`--retain-bytes` keeps a fraction of what it says](bugs/retention-keeps-too-little.md) | Found by a tester, a loss | Fixed |
| [`--retain-bytes` rolls a quiet log for its own checkpoint, and trims all but its last seconds](bugs/checkpoints-eat-retention.md) | Found by a tester, a loss | Fixed |
| [`--retain-bytes` does not bound a log with many keys that is handed over often](bugs/checkpoints-pass-retention.md) | Found by a tester, a full disk | **Partly fixed** |
| [After an outage, a full deduplication table refuses new writers for about as long again](bugs/outage-lengthens-window.md) | Found by the simulator, an outage | Fixed |
| [`--retain-bytes` bounds nothing while a log rolls before each checkpoint is whole](bugs/retention-rolls-before-checkpoint.md) | Found by a tester, a full disk | Fixed |
| [With an own etcd, a new disk does not know which cluster was restored](bugs/own-etcd-forgets-ancestors.md) | Found by a tester, leading to a loss | Fixed |
| [With an own etcd, a node on a new disk serves from a store that a restore has yet to fill](bugs/new-disk-reads-unfilled-store.md) | Found in a review, a wrong answer | Fixed |
| [A restore forgets a segment's mirror](bugs/restore-drops-mirror.md) | Found by a tester, a loss | Fixed |
| [Nodes that lost their disks and founded a new cluster pass for intact in a restore](bugs/emptied-nodes-pass-for-intact.md) | Found by a tester, a loss | Fixed |
| [A restore merges two clusters if one of them cannot name its ancestors](bugs/unknown-ancestor-merges-clusters.md) | Found in a review, a loss | Fixed |
| [A rehearsal's machine makes the live disks count as lost](bugs/rehearsal-refutes-live-disks.md) | Found by a tester, leading to a loss | **Partly fixed** |
| [A backup from the middle of a restore passes for a rehearsal's](bugs/backup-during-restore.md) | Found by a tester and the simulator, a false refusal | Fixed |
| [A restore takes a log whose deletion is forgotten for a second history](bugs/namesake-stops-restore.md) | Found by a tester, a false refusal | **Partly fixed** |
| [A restore from an archive that is not yet mounted ends with no logs](bugs/restore-from-unmounted-archive.md) | Found by a tester, a wrong answer | Fixed |
| [After a restore from an archive alone, the next takes the log's own segments for a rehearsal's](bugs/restore-disowns-own-archive.md) | Found in a review, a loss | Fixed |
| [A restore prefers a rehearsal's archived copy of a segment to the live one](bugs/restore-prefers-rehearsals-copy.md) | Found by a tester, a loss | Fixed |
| [A restore keeps the damaged one of two archived copies, and deletes the intact one](bugs/restore-keeps-damaged-archive.md) | Found in a review, a loss | Fixed |
| [A second `accept-loss` gave up the entries that the first had kept of a remnant](bugs/kept-remnant-lost-again.md) | Found in a review, a loss | Fixed |
| [A restore takes a segment's start from a copy that does not count](bugs/unfinished-copy-describes-segment.md) | Found in a review, a loss | Fixed |
| [A node that answers a restore cancels the copying of an accepted loss](bugs/rebuild-cancels-salvage.md) | Found in a review, a hang | Fixed |
| [A stripe with entries that were given up comes back in a restore](bugs/stale-stripe-returns.md) | Found in a review, a wrong answer | Fixed |
| [A loss that was accepted during a restore is forgotten by the next](bugs/loss-in-restore-forgotten.md) | Found in a review, a wrong answer | Fixed |
| [After a restore, `accept-loss` drops intact entries behind a damaged batch](bugs/restore-drops-entries-behind-damage.md) | Found in a review, a loss | Fixed |
| [A striped log that has been idle stays read-only after a restore with every disk](bugs/idle-striped-log-not-restored.md) | Found in a review, a hang | Fixed |
| [One flipped bit in one manifest makes a restore trim a log](bugs/flipped-manifest.md) | Found by a tester, a loss | Fixed |
| [A policy that is set while a restored log is read-only goes back, and retention trims](bugs/policy-reverts-in-restore.md) | Found by a tester, a loss | Fixed |
| [A retry of `take-archives` takes them from a cluster that has taken them back](bugs/archives-taken-twice.md) | Found in a review, leading to a loss | Fixed |
| [`take-archives` misses an archive that segments are yet to move to](bugs/take-archives-misses-destination.md) | Found by a tester, a hang | Fixed |
| [A node that stops after the dry run of `accept-loss` adds to the loss](bugs/loss-grows-inside-range.md) | Found in a review and by a tester, a loss | Fixed |
| [`accept-loss` gives up a part of an archive that can still be read](bugs/loss-gives-up-readable-holes.md) | Found by a tester and in a review, a loss | Fixed |
| [One damaged object in an archive stops every restored log that shares it](bugs/bad-object-stops-restore.md) | Found by a tester, an outage | Fixed |
| [An archive that a log no longer uses stops its restore](bugs/unused-archive-stops-restore.md) | Found by a tester, a loss | Fixed |
| [A log that a restore never knew comes back after its name was deleted](bugs/missed-log-returns.md) | Found by the simulator, a wrong answer | Fixed |
| [A later round of a restore enables a log that an earlier round found deleted](bugs/round-forgets-deletion.md) | Found by the simulator, a wrong answer | Fixed |
| [A restored live disk joins a rehearsal that was started again](bugs/live-disk-joins-rehearsal.md) | Found by a tester, a loss | Fixed |
| [A live disk that joins a rehearsal deletes the only copy of some entries](bugs/late-disk-deletes-only-copy.md) | Found in a review, a loss | Fixed |
| [After a wrong `--from`, a live disk that comes late deletes what it wrote last](bugs/late-ancestor-deletes-its-end.md) | Found in a review, a loss | Fixed |
| [A live disk that joins a rehearsal deletes what it wrote last](bugs/late-disk-deletes-its-end-in-rehearsal.md) | Found in a review, a loss | Fixed |
| [With an own etcd, restored live disks join a rehearsal that has stopped](bugs/live-disks-take-rehearsals-keys.md) | Found in a review, leading to a loss | Fixed |
| [A restore from all the live disks calls their own backup or archive detached](bugs/own-inputs-called-detached.md) | Found by the simulator and in a review, an outage | Fixed |
| [With two machines of three missing, a restore's question about its backup comes and goes](bugs/restore-question-flickers.md) | Found by the simulator, an outage | **Open** |
| [A restore undoes an accepted loss before a missing segment](bugs/rebuild-undoes-entryless-cut.md) | Found by the simulator, an outage and a wrong answer | Fixed |
| [A missing segment that is found undoes the accepted loss before it](bugs/found-segment-undoes-cut.md) | Found in a review, a wrong answer | Fixed |
| [Entries on machines that come late to a restore stay missing, or are given up](bugs/late-disk-entries-stay-missing.md) | Found by a model testing the operator's tools, a loss | Fixed |
| [Without a majority, the `etcd` protocol takes a slow member for one that has nothing](bugs/slow-etcd-member-proves-loss.md) | Found by a model reading the code, a loss | Fixed |
| [A disk forgets its oldest move](bugs/disk-forgets-oldest-move.md) | Found by a model reading the code, a possible loss | Fixed |
| [Trimmed and deleted entries stay in a ring, and a restore sets them aside](bugs/ring-keeps-deleted-entries.md) | Found by a model testing the operator's tools, a wrong answer | Fixed |
| [A frozen machine wakes beside its replacement, and both disks count as older copies](bugs/twins-refute-each-other.md) | Found by a model recording requests under faults, an outage | **Open** |
| [With a memo, one older disk beside a reboot waits for an operator](bugs/memo-takes-older-for-damaged.md) | Found by the simulator, an outage | **Partly fixed** |
| [A restore forgets the fences of deleted logs](bugs/restore-forgets-deleted-fences.md) | Found by a model reading the code, a wrong answer | Fixed |
| [After 60 starts a holder disowns its intact ring](bugs/restarts-blank-the-ring.md) | Found by a model testing the core, a stall | Fixed |
| [In three simulated runs, a node with an older disk is taken at its word](bugs/older-disk-passes-unnoticed.md) | Found by the simulator, a mistake in its auditor | Fixed |
| [A log goes on from older disks, though the operator has named a later history](bugs/log-goes-on-without-its-history.md) | Found by a tester, a wrong answer | Fixed |
| [A log waits for `node vouch` though a majority is up on intact disks](bugs/restart-beside-dead-node.md) | Found by a model testing the core, an outage | **Partly fixed** |
| [A swap of a log with `--retain-bytes` can outlast the command's timeout](bugs/swap-waits-for-checkpoint.md) | Found by a model reviewing the code, a stall | Fixed |
| [Clients wait 1.5 s for a node that freezes just after another was lost](bugs/second-fault-finds-no-spare.md) | Found by a benchmark, a slowdown | **Open** |
| [Moving to a new authority cuts off every running command for good](bugs/new-authority-strands-clients.md) | Found by a model testing the operator's tools, a stall | Fixed |
| [With one node down, a node with a wrong clock takes expired access tokens and refuses valid ones](bugs/tokens-judged-by-wrong-clock.md) | Found by a model testing the core, access | Fixed |
| [A restore of a half-upgraded cluster splits it](bugs/mixed-builds-split-restore.md) | Found by a model testing the operator's tools, a stall | **Partly fixed** |
| [A replaced machine that still runs makes a second majority](bugs/replaced-machine-still-runs.md) | Found by a model testing the core, a loss | Fixed |
| [A promotion leaves its source writable](bugs/promotion-leaves-source-writable.md) | Found by a model reviewing the limits, a loss | Fixed |
| [The replacement of a hung node does not join](bugs/frozen-machine-keeps-links.md) | Found by a model testing the core, a stall | Fixed |
| [A sequencer whose link has loss and jitter holds appends up for over 10 s](bugs/lossy-link-keeps-log.md) | Found by a model testing the core, a stall | Fixed |
| [The balancer moves no copy while appends exceed 32 MiB a second](bugs/busy-cluster-stays-uneven.md) | Found by a benchmark, uneven disks | Fixed |
| [`status` says that a log cannot keep up when only one node is slow](bugs/slow-gateway-blames-log.md) | Found by the recorder, a wrong status | Fixed |
| [A burst of small appends passes a quota by up to 256 KiB](bugs/burst-passes-quota.md) | Found by a model testing quotas, a broken promise | Partly fixed |
| [A node that restarts early in a restore without one machine needs `node vouch`](bugs/restart-in-restore-needs-vouch.md) | Found by a tester, an outage | **Partly fixed** |
| [A change that was made is reported as `UNAUTHENTICATED`](bugs/made-change-reported-refused.md) | Found by a model testing the clients, a wrong answer | Fixed |
| [A Python writer stops for good on an exception that is not the client's](bugs/python-writer-dies-silently.md) | Found by a model testing the clients, a stall | Fixed |
| [After a long outage, each silent endpoint costs a client over 2 s](bugs/silent-endpoints-tried-in-turn.md) | Found by a model testing restores, a stall | **Open** |
| [With a thousand logs, the loss of one node stops most of them for good](bugs/handover-storm.md) | Found in a review, an outage | Fixed |
| [One append to each of thousands of idle logs sets off handovers](bugs/reopening-passes-for-stall.md) | Found by a tester, a slowdown | Fixed |
| [A disk that hangs while a file is reopened passes for healthy](bugs/hung-reopening-unnoticed.md) | Found by a tester, a slowdown | Fixed |
| [A sequencer whose link has a long queue is voted lost](bugs/queue-passes-for-lost-node.md) | Found by the simulator, a needless handover | Fixed |
| [A full deduplication table does not fit a frame between nodes](bugs/checkpoint-exceeds-frame.md) | Found later, a hang | Fixed |
| [After a disk fails during a scrub, the node's next member never gets its vote](bugs/scrub-outlives-member.md) | Found later, a hang | Fixed |
| [A node retires with the only intact copy of a segment](bugs/retirement-drops-the-only-copy.md) | Found in a review, a loss | Fixed |
| [Lowering a log's replicas deletes the only intact copy](bugs/thinning-trusts-memory.md) | Found by a fault test, a loss | Fixed |
| [During an upgrade, a copy is deleted on the word of another node's memory](bugs/old-build-answers-from-memory.md) | Found in a review, a loss | Fixed |
| [A restart retires a node that has the only intact copy of a segment](bugs/restart-ends-a-retirement.md) | Found by a tester, a loss | Fixed |
| [A dead node retires with the only intact copy, if the others are damaged in place](bugs/dead-node-retires-unchecked.md) | Found in a review, a loss | Fixed |
| [A dead node retires although all the live replicas have the same damage](bugs/dead-node-retires-despite-shared-damage.md) | Found in a review, a loss | Fixed |
| [A restore forgets that a log is a copy of another](bugs/restore-forgets-a-source.md) | Found in a review, a wrong answer | Fixed |
| [A drain lets a node stop although that costs a majority, or the only intact copy](bugs/drain-costs-a-majority.md) | Found by a tester, an outage | Fixed |
| [The balancer puts two copies in one zone if a holder is full or slow](bugs/balancer-forgets-a-zone.md) | Found by a tester, a broken promise | Fixed |
| [Rolls in quick succession fail with "a handover was left half done"](bugs/standby-ends-a-rolls-successor.md) | Found with a chain of 20,000 segments, a pause | Fixed |
| [A copy is deleted if its segment's loss is accepted while the collector runs](bugs/loss-accepted-during-collection.md) | Found in a review, a loss | Fixed |
| [Accepting a loss on the etcd protocol takes most of a minute](bugs/etcd-reads-wait-for-dead-members.md) | Found by an end-to-end test, a slowdown | Fixed |
| [Requests without batches use up a node's credit for good](bugs/reserved-credit-is-lost.md) | Found by a tester, an outage | Fixed |
| [A connection that is evicted on its way to a poller stays open](bugs/eviction-before-adoption.md) | Found by a tester, a leak | Fixed |
| [On starved machines, a follower that is behind gets less than the log's rate](bugs/claims-starve-on-busy-machines.md) | Found by the recorder, a broken promise | Fixed |
| [Replicas witness each other, so a commit may rest on three nodes](bugs/replicas-witness-each-other.md) | Found by a model reviewing the commit rules, a loss | Fixed |
| [A disk that had been replaced is put back, and a restore takes it for intact](bugs/former-disk-passes-for-intact.md) | Found by a model tracing a seed, a loss | Fixed |
| [By default, two disks that lose their last write drop an acknowledged entry](bugs/fast-rule-by-default.md) | Found by a model testing the log, a loss | Fixed |
| [A client whose attempt at a spare fails stays at a frozen node](bugs/failed-turn-strands-call.md) | Found by a test that failed now and then, a stall | Fixed |
| [A test of resumed reads races on its own flag](bugs/test-races-on-its-flag.md) | Found by the race detector, a mistake in a test | Fixed |
| [Positions and fences with leading zeros are read as octal](bugs/octal-positions.md) | Found by a model testing the clients, a wrong answer | Fixed |
| [Ctrl-C on a pipe into `append` lands half a line](bugs/interrupt-lands-half-a-line.md) | Found by a model testing the clients, a wrong answer | Fixed |
| [`append --writer` under a name that was used before confirms lines that are not in the log](bugs/rerun-confirms-other-lines.md) | Found by a model testing the clients, a loss | Fixed |
| [HTTP ignores a read's body, and a body that names another log than the path](bugs/http-ignores-parts.md) | Found by a model testing the clients, a broken promise | Fixed |
| [The leader example issues invoice 1 again after a trim](bugs/leader-example-restarts-invoices.md) | Found by a model reading the examples, a wrong answer | Fixed |
| [A look at the SQLite example's file makes its leader poison the log](bugs/sqlite-reader-poisons-log.md) | Found by a model from other systems' reports, a loss | Fixed |
| [A SQLite replica of a fork deletes the live database's only snapshot](bugs/sqlite-fork-deletes-snapshot.md) | Found by a model testing the examples, a loss | Fixed |
| [A SQLite replica answers with rows that its log does not have](bugs/sqlite-answers-beyond-the-tail.md) | Found by a model testing the examples, a wrong answer | Fixed |
| [A running SQLite replica saves its snapshot under a bare mount point, and trims](bugs/sqlite-snapshot-under-mount-point.md) | Found by a model reviewing the examples, a loss | Fixed |
| [A copy of a SQLite log starts from another fork's snapshot](bugs/sqlite-copy-takes-other-snapshot.md) | Found by a model testing the fixes to the examples, a wrong answer | Fixed |
| [Under a quota, a full deduplication table never empties](bugs/quota-freezes-table.md) | Found by a model testing the core and by a model reviewing the code, a hang | Fixed |
| [An idle standby grows by its copiers' reports](bugs/idle-standby-grows.md) | Found by a model trying other systems' reported faults, a loss | Fixed |
| [A batch without entries makes a reader of a copy FORKED](bugs/empty-batch-decides-fork.md) | Found by a model testing the copies, a wrong answer | Fixed |
| [Two copies of one past are promoted to the same generation](bugs/promotion-reuses-generation.md) | Found by a model testing the copies, a wrong answer | Fixed |
| [A token lands twice after the loss of a standby's end](bugs/lost-standby-lands-token-twice.md) | Found by a model testing the copies, a wrong answer | Fixed |
| [An accepted loss lowers the generation of a promoted copy](bugs/lost-promotion-lowers-generation.md) | Found by a model testing the copies, a wrong answer | Fixed |
| [A cluster of 0.2.0 lets a deposed leader write to its copy of a promoted log](bugs/old-cluster-keeps-branched-generation.md) | Found by a model testing the copies, a wrong answer | Fixed |
| [A single append that has landed is told NO_SUCH_LOG](bugs/landed-append-told-no-such-log.md) | Found by a model testing the core, a wrong answer | Fixed |
| [A new name may start at any sequence number](bugs/new-name-skips-numbers.md) | Found by a model testing the clients, a wrong answer | Fixed |
| [Appends that a standby refused make later ones fail with UNKNOWN](bugs/standby-poisons-writers.md) | Found by a model reviewing the code, a wrong refusal | Fixed |
| [A copier that starts before its volume is mounted takes the real backup's cursor](bugs/bare-mount-point-takes-cursor.md) | Found by a model testing the copies, a loss | Fixed |
| [Two backups whose URLs read alike share a cursor](bugs/backups-share-a-cursor.md) | Found by a model testing the copies, a loss | Fixed |
| [A deleted standby's copier deletes the next standby's cursor](bugs/old-copier-drops-new-cursor.md) | Found by a model testing the copies, a loss | Fixed |
| [A second first run of a backup hides what the first has confirmed](bugs/late-copier-cuts-backup.md) | Found by a model testing the copies, a loss | Fixed |
| [A following backup gets a hole while its volume is away](bugs/backup-outlives-its-volume.md) | Found by a model that tried other systems' reported faults, a loss | Fixed |
| [`log backup` confirms positions whose part has no bytes](bugs/backup-vouches-for-empty-part.md) | Found by a model that tried other systems' reported faults, a wrong answer | Fixed |
| [A backup that was written during an upgrade cannot be restored](bugs/backup-during-upgrade.md) | Found by a model testing the copies, a refusal | Fixed |
| [A restore to a time gives up at a slow bucket](bugs/slow-bucket-stops-restore.md) | Found by a model testing the copies, a refusal | Fixed |
| [A backup refuses a bucket's empty folder, and a volume with `lost+found`](bugs/backup-refuses-empty-folder.md) | Found by a model that tried other systems' reported faults, a refusal | Fixed |
| [A restore to a time beyond the backup's end succeeds in silence](bugs/restore-beyond-the-end.md) | Found by a model reviewing the code, a wrong answer | Fixed |
| [A restore calls a backup incomplete while a copier adds to it](bugs/restore-races-its-backup.md) | Found by a model reviewing the code, a refusal | Fixed |
| [`swap --commit` succeeds at an old node, and changes nothing](bugs/old-node-ignores-commit.md) | Found by a model testing upgrades, a broken promise | Fixed |
| [`db fork` lowers the revision, and a watcher misses every write](bugs/fork-lowers-revision.md) | Found by a model testing the config database, a wrong answer | Fixed |
| [A forked database lists the live database's replicas as its members](bugs/fork-lists-live-members.md) | Found by a model testing the config database, a wrong answer | Fixed |
| [A forked database that loses its `db fork` falls to a thousandth of its revision](bugs/lost-fork-lowers-revision.md) | Found by models testing the clients and the copies, a wrong answer | Fixed |
| [During an upgrade, an accepted loss destroys returning copies and admits a deposed leader](bugs/loss-during-upgrade.md) | Found by a model testing upgrades, a loss and a wrong answer | Fixed |
| [Beside a replica of `110b5a70`, a skip or a loss turns transactions unasked](bugs/older-replica-obeys-unasked.md) | Found by a model testing upgrades, a loss | Fixed |
| [`db import` and `db fork` write into another program's log](bugs/database-enters-foreign-log.md) | Found by a model reviewing the code, damage | Fixed |
| [Two vouches for different replicas both succeed](bugs/two-vouches-succeed.md) | Found by a model testing the database, a wrong answer | Fixed |
| [A secured replica that is cut off fails calls which the others would take](bugs/secured-replica-fails-calls.md) | Found by a model testing the clients, a stall | Fixed |
| [After a loss, replicas pass the same commands on again and again](bugs/commands-passed-on-again.md) | Found by a model testing the database, a stall | Fixed |
| [A database whose log has reached its quota cannot trim it](bugs/database-at-log-quota.md) | Found by models reviewing the code and testing the database, a stall | **Open** |
| [Whoever may append to a database's log can stop its replicas](bugs/appender-stops-replicas.md) | Found by a model reviewing the code, a crash | **Partly fixed** |
| [`db fork` leaves behind snapshots that the new database needs](bugs/fork-leaves-snapshots-behind.md) | Found by a model reviewing the code, a loss | Fixed |
| [A flush succeeds although batches have failed](bugs/flush-hides-failures.md) | Found by a model testing the clients, a loss | Fixed |
| [A flush succeeds for new entries under a name that was used before](bugs/flush-confirms-other-entries.md) | Found by a model testing the fixes to the clients, a loss | Fixed |
| [A replay that has expired is told that its batches did not land](bugs/expired-replay-says-not-landed.md) | Found by a model testing the clients, a wrong answer | Fixed |
| [A pipeline enters the next log of its name](bugs/pipeline-enters-next-log.md) | Found by a model testing the clients, a wrong answer | Fixed |
| [A deleted log's leader leads the next log of that name too](bugs/term-enters-next-log.md) | Found by two models testing the clients, a loss and a wrong answer | Fixed |
| [A read that is cut short looks complete](bugs/clean-end-looks-complete.md) | Found by a model reviewing the code, a wrong answer | Fixed |
| [A batch of generation 0 and fence 0 lands in a later generation](bugs/generation-zero-is-ignored.md) | Found by a model testing the clients, a wrong answer | Fixed |
| [A Python client can append to only 4,000 logs](bugs/python-keeps-idle-streams.md) | Found by a model testing the clients, a limit | Fixed |
| [After a restore, the only copy of given-up entries is deleted without a purge](bugs/restore-deletes-given-up-copy.md) | Found by a model testing restores, a loss | Fixed |
| [A restore forgets a deleted log's given-up copies in an archive](bugs/restore-forgets-given-up-archive.md) | Found by a model testing restores, a broken promise | Fixed |
| [A restore drops a trim that a cursor was holding back](bugs/restore-drops-held-trim.md) | Found by a model testing restores, a broken promise | Fixed |
| [`migrate` takes old segments from five copies to three unasked](bugs/migrate-drops-copies.md) | Found by a model testing restores, a broken promise | Fixed |
| [`inspect` fails on a copy that has been repaired](bugs/inspect-fails-on-repaired-copy.md) | Found by a model testing repair, a false alarm | Fixed |
| [One broken download ends `log restore` or `log backup`](bugs/broken-download-ends-copy.md) | Found by a model testing backups, a false failure | Fixed |
| [After `take-archives` succeeds, archiving can still be refused](bugs/take-archives-misses-a-location.md) | Found by a model testing restores, a stall | Fixed |
| [Dormant logs miss a new quota, so a tenant with no entries is refused](bugs/dormant-logs-miss-quota.md) | Found by a model reviewing the code, a stall | Fixed |
| [A restore with no backup stalls if the first node to join is lost](bugs/first-node-lost-in-restore.md) | Found by the simulator, a stall | Fixed |
| [A policy that trims all of a stalled log needs no `--yes`](bugs/stalled-log-skips-warning.md) | Found by a model testing the core, a loss | Fixed |
| [A clock that was once ahead silences the warning of a policy](bugs/wrong-clock-skips-warning.md) | Found by a model testing the core, a loss | Fixed |
| [`upgrade confirm` succeeds at a node of 0.2.0, and raises nothing](bugs/old-node-confirms-upgrade.md) | Found by `make upgrade-check`, a wrong answer in no release | Fixed |
| [A copy of a copy tells the first log's writers NO_SUCH_LOG](bugs/copy-of-copy-denies-writer.md) | Found by a model checking the documents' claims, a wrong answer | Fixed |
| [A database serves on a standby, or on a copy that was not forked](bugs/database-serves-on-a-standby.md) | Found by a model reviewing the code, a wrong answer | Fixed |
| [A backup or copy of a standby cannot be made into a database](bugs/fork-of-a-copy-refused.md) | Found by a model testing the config database, a wrong refusal | Fixed |
| [Imported gaps pass a quota](bugs/gaps-pass-quota.md) | Found by a model testing access control, a broken promise | Fixed |
| [A read that begins as its log is deleted can crash the node](bugs/deleted-log-listed-twice.md) | Found by a model reviewing the code, a crash that was never seen in a running node | Fixed |
| [A directory whose volume is away is begun again beneath the mount point](bugs/store-makes-its-root-again.md) | Found by a model reviewing the code, leading to a loss | Fixed |
| [A following backup reports success although it has lost a part](bugs/idle-follower-vouches-for-lost-part.md) | Found by a model testing the operator's tools, a wrong answer | Fixed |
| [An idle log never reports a fork, and a dead standby looks up to date](bugs/idle-log-hides-fork.md) | Found by a model testing the operator's tools, a wrong answer | Fixed |
| [A backup has a part of another history, and its follower confirms it](bugs/backup-takes-another-history.md) | Found by a model testing the operator's tools, a loss | Fixed |
| [A backup and its duplicate at one mount point share a cursor](bugs/duplicated-backups-share-a-cursor.md) | Found by a model testing the copies, a backup that cannot go on | Fixed |
| [`log backup` confirms positions whose part has been cut short](bugs/backup-vouches-for-cut-part.md) | Found by a model testing the copies, a wrong answer | Fixed |
| [A segment is archived beneath a mount point that is not quite empty](bugs/stray-file-passes-for-volume.md) | Found by a model testing the copies, a loss | Fixed |
| [Replicas write snapshots beneath a bare mount point, and trim behind them](bugs/replica-begins-store-again.md) | Found by a model testing the copies, a loss | Fixed |
| [A voter that has lost its last write takes the word of an emptied one](bugs/emptied-partner-counts.md) | Found by the simulator, a loss | Fixed |
| [A replica that has lost its last write ends a segment beside an emptied one](bugs/emptied-replica-counts.md) | Found by a model reviewing the code, a loss | Fixed |
| [A voter's promotion does not outlast a crash, and `node vouch` then does not help](bugs/promotion-forgotten-in-crash.md) | Found by a model testing the operator's tools, a stall | Fixed |
| [Repair does not use a replaced copy that is the only intact one](bugs/repair-ignores-replaced-copy.md) | Found by a model reviewing the records of earlier bugs, an outage | Fixed |
| [A clone deletes the live cluster's archived segments if nobody objects](bugs/clone-takes-silence-for-consent.md) | Found by a model reviewing the records of earlier bugs, a loss | Fixed |
| [`db fork` lowers the revision if the source has lost its end since the copy](bugs/fork-after-loss-lowers-revision.md) | Found by a model testing the clients, a wrong answer | Fixed |
| [A swap that keeps failing stops the repair of an open copy, and retention](bugs/failing-swap-stops-rolls.md) | Found by a model testing the core, a loss | Fixed |
| [Commands that replicas pass on after a loss get the local time zone](bugs/passed-commands-have-local-time.md) | Found by a model testing the replica library, a wrong answer | Fixed |
| [`--encrypt-to` writes in clear, or drops a key](bugs/backup-drops-keys.md) | Found by a model testing the operator's tools, a wrong answer | Fixed |
| [`--as-node` cannot back a log up or copy it](bugs/as-node-cannot-copy.md) | Found by a model testing the operator's tools, a refusal | Fixed |
| [A metadata backup that was confirmed as saved does not outlast a power cut](bugs/saved-file-not-durable.md) | Found by a model testing the operator's tools, a loss | Fixed |
| [A restore with TLS never reaches an operator's own etcd](bugs/own-etcd-needs-admission.md) | Found by a model testing the operator's tools, a hang | Fixed |
| [`take-archives` never ends if it takes long](bugs/lengthy-change-never-ends.md) | Found by a model testing the operator's tools, a hang | Fixed |
| [An archive's garbage is forgotten while its volume is not mounted](bugs/unmounted-archive-forgets-garbage.md) | Found by a model testing the operator's tools, a leak | Fixed |
| [The scrub of the archives skips what was due while its node was down](bugs/archive-scrub-forgets-place.md) | Found by a model testing the operator's tools, damage that is noticed late | Fixed |
| [A lost copy for which no node has room keeps its segment out of the archive](bugs/replacement-blocks-archiving.md) | Found by a model testing the operator's tools, a hang | Fixed |
| [A restore just after an accepted loss asks about a backup that it was not given](bugs/given-up-chain-is-detached.md) | Found by the simulator, a needless question | Fixed |
| [Some space that archiving should free never comes back](bugs/archives-leave-space.md) | Found by a tester, a leak | **Partly fixed** |
| [A restore of a standby's cluster leaves a cursor at the source](bugs/restored-standby-leaves-cursor.md) | Found by a model testing the operator's tools, a leak | **Open** |
| [A restore deletes the only intact copy of an archived segment](bugs/restore-deletes-last-intact-copy.md) | Found by a model testing the operator's tools, a loss | Fixed |
| [Clocks that are all wrong for a while trim a whole log](bugs/wrong-clocks-trim-log.md) | Found by a review by a model, a loss | Fixed |
| [After a half-done upgrade, a limit on age trims young entries](bugs/restarted-stopwatch-runs-ahead.md) | Found by a model testing the operator's tools, a loss | Fixed |
| [A log that goes on as its restore ends is recorded as deleted](bugs/live-log-recorded-as-deleted.md) | Found by the simulator, an outage | Fixed |
| [A restore asks about a clone, though its backup leads to the segment that the disk last saw](bugs/backup-detached-from-idle-record.md) | Found by the simulator, a needless question | Fixed |
| [A node that keeps failing to start uses up its memo](bugs/failed-starts-use-up-memo.md) | Found by a model testing the core, a stall | Fixed |
| [An earlier release restores too little of a backup with tags](bugs/old-restore-cuts-tagged-backup.md) | Found by a model testing the operator's tools, a wrong answer | Fixed |
| [The work on 0.3.0 took cluster version 4 for its own](bugs/version-4-taken-twice.md) | Found by a review by a model, a broken upgrade | Fixed |
| [`accept-loss` gives up a whole open segment of `striped`](bugs/loss-drops-striped-segment.md) | Found by a review by a model, a loss | Fixed |
| [One clock that is behind has archived segments deleted at once](bugs/notice-dated-by-wrong-clock.md) | Found by a model testing the core, a broken promise | Fixed |
| [`accept-loss` gives up entries that are whole in the archive to which they were moving](bugs/loss-ignores-archived-copy.md) | Found by a model testing the operator's tools, a loss | Fixed |
| [`accept-loss` gives up entries that an earlier archive still has](bugs/earlier-archive-unused.md) | Found by models testing repair and the operator's tools, a loss | Fixed |
| [A move whose nodes are lost cannot leave a dead mirror](bugs/stalled-move-keeps-its-mirror.md) | Found by a model testing repair, a stall | Fixed |
| [A restore takes an archive's second name for its mirror](bugs/restore-takes-alias-for-mirror.md) | Found by a model testing the operator's tools, an outage | Fixed |
| [A restore takes an archive's second name for its mirror](bugs/second-name-takes-mirror.md) | Found by a model testing the operator's tools, an outage | Fixed |
| [A node that slept through a restore follows the new cluster's metadata](bugs/old-node-follows-restored-store.md) | Found by a model testing the operator's tools, a wrong answer | Fixed |
| [While the spares are short of room, a damaged copy is not mended from an intact one](bugs/cramped-spare-stops-mending.md) | Found by a model testing the core, a loss | Fixed |
| [Followers fall behind while a replica with a weak link feeds them](bugs/read-queues-behind-late-feed.md) | Found by the simulator, a slowdown | Fixed |
| [A restore from older disks and a later backup brings back a cancelled trim](bugs/older-disks-outvote-backup.md) | Found by a model testing the operator's tools, a loss | Fixed |
| [A writer that a promotion has forgotten is told that its next number is 0](bugs/forgotten-writer-told-zero.md) | Found by a model testing the clients, a wrong answer | Fixed |
| [A swap that waits behind others ends with an unknown outcome](bugs/waiting-swap-ends-unknown.md) | Found by a test that failed on busy cores, a broken promise | Fixed |
| [A simulated node answers before its first count is on its disk](bugs/simulated-node-answers-before-count.md) | Found by the simulator, a false alarm | Fixed |
| [Readers of history hold up the appends after a swap](bugs/history-yields-too-slowly.md) | Found by the simulator, a slowdown | Fixed |
| [At cluster version 2, a restored log keeps its generation through an accepted loss](bugs/restored-log-keeps-leader.md) | Found by a model testing the copies, a wrong answer | Fixed |
| [A copier refuses an encrypted backup in which 0.2.0 has replaced a part](bugs/smaller-encrypted-part-refused.md) | Found by a model testing the fixes to backups, a refusal | Fixed |
| [A lost archive directory blocks a new archive on another volume](bugs/lost-archive-blocks-new-one.md) | Found by a model testing the fixes to backups, a stall | Fixed |
| [`purge-archives` waits in silence while the next archive is unreadable](bugs/purge-waits-in-silence.md) | Found by a model testing the fixes to archives, a stall | Fixed |
| [A restore stops if two of its three initial members are older copies](bugs/older-founders-stop-restore.md) | Found by the restore stories, a stall | **Partly fixed** |
| [`node retire --wait` calls a dead node's retirement stuck while all is well](bugs/retirement-called-stuck.md) | Found by a model testing the core, a wrong status | Fixed |
| [A damaged `segments/owner` stops its node at every start](bugs/damaged-owner-stops-node.md) | Found by a model testing the core, a crash | Fixed |
| [A swap to `etcd` raises a log to more replicas than there are nodes](bugs/etcd-swap-takes-five-replicas.md) | Found by a model testing the core, a missing refusal | Fixed |
| [On busy machines, a reader of ranges gets 2 MiB/s and never catches up](bugs/polling-reader-starves.md) | The recorder, a stall | Fixed |
| [Trims give no room back when several logs share a quota](bugs/shared-quota-never-frees.md) | A model testing the core, a stall | **Partly fixed** |
| [`take-archives` takes a mirror that nobody has claimed for a second cluster's](bugs/unclaimed-mirror-is-second-owner.md) | A model testing the operator's tools, a refusal | Fixed |
| [A batch that changes on its way to a replica is acknowledged, and readers get different entries](bugs/changed-in-transit.md) | A model testing faults from the field, a wrong answer | Fixed |
| [If the reader of the nodes' output has gone or stalls, the first failure ends or hangs every node](bugs/unread-output.md) | A model testing faults from the field, an outage | Fixed |
| [A node's memory grows at every roll of a segment](bugs/sequencers-never-freed.md) | A model testing the core at its limits, a crash | Fixed |
| [A bucket's listing that is cut short is taken for the whole](bugs/listing-cut-short.md) | A model testing faults from the field, a wrong answer | Fixed |
| [A rotated key makes a bucket unreadable until a restart](bugs/rotated-bucket-key.md) | A model testing faults from the field, an outage | Fixed |
| [A small database takes far more memory than is advised](bugs/small-database-memory.md) | A model testing faults from the field, a crash | Fixed |
| [Busy logs and clients together take a node's last descriptors](bugs/logs-take-last-descriptors.md) | A model testing the core at its limits, an outage | Fixed |
| [The readers of many stuck logs get a healthy log's reads refused](bugs/stuck-logs-refuse-reads.md) | A model testing the core at its limits, a stall | Fixed |
| [Settled answers, or many gateways together, take a node past its memory](bugs/budgets-pass-memory.md) | A model testing the core at its limits, a crash | **Partly fixed** |
| [`status` gives no warning before `--metadata-certs` expire](bugs/etcd-certificate-unwatched.md) | A model testing the operator's tools, a missing warning | Fixed |
| [The runbook's rescue backup fails on a cluster with TLS](bugs/rescue-needs-as-node.md) | A model testing the operator's tools, a wrong document | Fixed |
| [Services that append now and then fill the deduplication table](bugs/idle-writers-fill-table.md) | A model testing the clients, a stall | Fixed |
| [Go's `Moving` says that a superseded move is done](bugs/moving-forgets-its-move.md) | Two models, a wrong answer | Fixed |
| [The Python, Rust and Java clients keep something for every log that they have used](bugs/clients-keep-every-log.md) | A model testing the clients, a leak | Fixed |
| [A writer that began before an upgrade never binds its streams](bugs/busy-writer-never-binds.md) | A model's review, a wrong answer | Fixed |
| [A Kafka consumer with a bare offset goes on in another history, or in a later log of the name](bugs/kafka-bare-offset.md) | Found by reading, a wrong answer | **Partly fixed** |
| [After a restore, the Kafka gateway serves records that the log no longer has](bugs/kafka-serves-replaced-records.md) | A model testing the clients, a wrong answer | Fixed |
| [The Kafka gateway certifies an old offset for a new history](bugs/kafka-commit-enters-next-history.md) | A model testing the clients, a wrong answer | Fixed |
| [After a switch-over, a Kafka group has no offset, and skips its backlog](bugs/kafka-group-skips-after-switch-over.md) | A model testing the clients, a wrong answer | Fixed |
| [An idempotent librdkafka producer's records land many times after a long refusal](bugs/kafka-timeout-repeats-neighbours.md) | A model testing the clients, a wrong answer | Fixed |
| [A Kafka group is dead after the loss of its log's end is accepted](bugs/kafka-group-dies-at-accepted-loss.md) | A model testing the clients, a stall | Fixed |
| [After a second restore from the same disks, Kafka's Java consumer waits for ever](bugs/kafka-epoch-falls-at-second-restore.md) | A model testing the clients, a stall | Fixed |
| [Clients stay for good at a node that has not heard of their token](bugs/client-stays-at-node-without-its-token.md) | A model testing access, a stall | Fixed |
| [A Kafka producer that the log has forgotten repeats what it had in flight](bugs/kafka-first-batch-repeats.md) | Found by reading, a wrong answer | Fixed |
| [A second standby is promoted, and told that nothing is missing](bugs/second-heir.md) | Models testing the operator's tools and reviewing the design, a wrong answer | Fixed |
| [`log promote` says that it has stopped nothing, when it has](bugs/promotion-denies-its-stop.md) | A model reviewing the design, a wrong answer | Fixed |
| [The log after a promoted standby takes a leader that had been shut out](bugs/copy-hands-on-no-fence.md) | A model testing the clients, a wrong answer | Fixed |
| [After the fence 2^64 − 2, the next log of the name looks stopped](bugs/inherited-fence-looks-stopped.md) | Models testing the clients and reviewing the design, a wrong answer | Fixed |
| [The `fence` grant can stop a log](bugs/fence-grant-stops-log.md) | A model testing access, a hole in access | Fixed |
| [The `append` grant is refused the fence that a tail check gives](bugs/append-grant-refused-present-fence.md) | A model testing access, a refusal | Fixed |
| [A full deduplication table starves a known writer, and refuses a stop](bugs/full-table-refuses-more-than-newcomers.md) | Models testing the limits and reviewing the design, a stall | Fixed |
| [`log promote` shows the operator's token to an address that a tenant chose](bugs/promotion-shows-token-to-tenant.md) | A model testing access, a hole in access | Fixed |
| [A tenant writes escape sequences to an operator's terminal](bugs/tenant-steers-terminal.md) | A model testing access, a hole in access | Fixed |
| [A node that was cut off lets an appender into a database's log](bugs/cut-off-node-ignores-admins-only.md) | A model testing access, a hole in access | Fixed |
| [A node that is cut off gives an old list of quotas](bugs/quota-list-is-stale.md) | A model recording requests under faults, a wrong answer | Fixed |
| [One team's refused creations keep another from creating its log](bugs/refused-creations-block-another.md) | A model testing access, a stall | Fixed |
| [An import that has met a stop says "the log is stopped" for good](bugs/import-stays-stopped.md) | A model testing the clients, a wrong message | Fixed |
| [A sequencer that gets pings but no appends keeps its log](bugs/sequencer-gets-no-appends.md) | A model testing faults of the field, a stall | Fixed |
| [`log delete` loses its race with the sequencer again and again](bugs/deletion-loses-its-race.md) | A model recording requests under faults, a stall | Fixed |
| [A crowded node keeps fewer settled answers than the manual promises](bugs/crowded-node-sheds-answers.md) | Made by a fix, a refusal | **Open** |
| [After 500,000 producers, a topic fences a principal's new ones for good](bugs/kafka-too-many-producers.md) | Made by a fix, a stall | **Open** |
