# Journal

One page for each decision: the problem, what was tried, and what failed.

| The core | |
|---|---|
| [One loop](one-loop.md) | A node's logic runs on one loop, so that the simulator drives the code that ships |
| [The handover](handover.md) | The next sequencer drives it, and planned swaps seal too |
| [Before a seal](before-a-seal.md) | A write proves the store, a trial proves the next protocol, and its capacity is checked |
| [The metadata store's timing](metadata-timing.md) | Requests, not heartbeats, notice that etcd's leader is lost |
| [Its members](metadata-members.md) | A first start takes every founder, and empty seats are filled by themselves |
| [Five members](metadata-members.md#five-members-shrinking-and-what-safe-to-remove-means) | Growing, shrinking, and what "safe to remove" means |
| [The `etcd` protocol's members](etcd-members.md) | Inside the nodes, under the metadata store's guard, and only while a segment needs them |
| [After an I/O error](member-retry.md) | A wedged etcd server is silenced, and another starts on copies of its files |
| [New addresses](new-addresses.md) | A member belongs to its node's name, and is called wherever that node is now |
| [Vouching](vouching.md) | Other nodes tell an intact disk from an older copy |
| [Older parts](older-parts.md) | A part of a data directory put back alone, and a rollback that restarts hide |
| [A quorum of witnesses](witness-quorum.md) | A replica that restarts as its sequencer dies |
| [Bad disks](bad-disks.md) | One fsync tells a hung, dead or slow disk, which is then a failed machine |
| [Zones](zones.md) | Zones rank above penalties, and an old suspicion needs other nodes' agreement |
| [Pins](pins.md) | A log's nodes can be pinned, as a preference and never a condition |
| [The prepared successor](successor.md) | One successor, recorded ahead of time, takes the metadata store off the path of every handover |
| [Draining](drain.md) | A planned handover waits for its batches in flight: not waiting gained nothing that clients could feel in a swap |
| [Deduplication](deduplication.md) | The table forgets only by time and pushes back when full, and a pipeline stops at its first failure |
| [A protocol from outside](outside-protocol.md) | One option builds it into the whole binary, and the contract has nothing of the built-in ones |
| [Restoring](restore.md) | A restored log goes on beyond any position that it can have given out |
| [Rebuilding](rebuild.md) | Segments describe themselves, so the chains can be made again without a backup |

| Storage | |
|---|---|
| [The disk format](disk-format.md) | One file for each copy, whose frames tell a torn write from damage |
| [Direct writes](direct-writes.md) | Recycled files and no page cache |
| [Repair](repair.md) | One kind of move, with its state in the chain and nobody in charge |
| [Long chains](long-chains.md) | A change costs the same with 10,000 segments, and an idle node wakes on shared beats |
| [Catch-up](read-classes.md#before-readers-shared-and-the-hindmost-went-first) | Readers that are behind share each read, and the hindmost goes first |
| [Lookups](lookups.md) | One old entry costs 23 KiB of disk reads, however it was batched |
| [Classes](read-classes.md) | Bounded queues with guaranteed rates replace four feedback loops |
| [Overload](overload.md) | A node stays under a gigabyte whatever its clients do, and retries have a budget |
| [Retention](retention.md) | A segment rolls early when it keeps space from being freed |
| [Cursors and access tokens](cursors.md) | Plain keys with a limit and a floor, after a compacting log inside etcd cost more than it bought |
| [The admission gate](admission.md) | Every call takes a token from its principal's share |
| [Retention by size](retention.md#retention-by-size) | A limit counts the blocks that a disk writes, and an idle disk keeps one spare file |
| [Wrong clocks](clocks.md) | Data ages by a majority of the nodes' clocks |
| [An entry's time, fence and batch](entry-api.md) | The time goes by a majority of the clocks and is in every edge; responses describe entries in spans |
| [The OpenAPI description](smaller-choices.md#the-openapi-description) | A node makes it from the API's messages, and a test calls all of it |
| [Full disks](full-disks.md) | Appends are refused before writes fail, so reads and tail checks go on |
| [The archive](archive.md) | Objects that are a function of the batches alone |
| [Scrubbing an archive](archive.md#scrubbing-an-archive) | A fill checks what is there, and a mirror is the same objects at a second URL |
| [Stripes](striped.md) | A loglet made of loglets, whose tail is the first gap |

| Speed | |
|---|---|
| [The data path](data-path.md) | Where an append's time goes |
| [One flow window](flow-window.md) | Small messages are spaced by time and not by count, in the client, the gateway and the sequencer |
| [Lines](direct-transport.md) | The Go client's hot calls each get a connection, and skip HTTP/2 |
| [After the pause](backlog.md) | Half of a swap's wait was the backlog, and the seal's repair |
| [Fresh memory](memory.md) | A page that was never touched can cost more than a sync |
| [Crowds](crowds.md) | What is harmless for twelve clients and ruins 60,000 |
| [Streams that wait their turn](queued-streams.md) | Under an overload requests stay in their sockets, and nothing is sent twice |
| [Append streams without goroutines](direct-transport.md#append-streams-without-goroutines) | A few epoll loops serve a node's thousands of writers |
| [The baseline](runs/baseline.md) | The first whole version, and its figures |
| [Between nodes](between-nodes.md) | Framed TCP, since gRPC costs a fifth more CPU |
| [Filling early](early-fill.md) | A swap could be 2 ms shorter, but would leak data |
| [The benchmark](bench.md) | An open loop that checks every entry in bounded memory |
| [Separate machines](runs/separate-machines.md) | What changes when links cost something, and power really goes |
| [The readers' tree](readers-tree.md) | Nodes feed each other, and readers move to the leaves |
| [Tail rounds](tail-rounds.md) | Several rounds are out at once, evenly spaced |
| [Relaying](relaying.md) | The sequencer sends each byte once, down a chain that a silent relay does not stop |
| [Slow machines](slow-machines.md) | Telling a slow sequencer from a slow replica, and from too much load |
| [One penalty](penalty.md) | One decaying backoff for each node, and no handover for a late ping or an old connection |
| [Silence](silence.md) | How long to wait for a sequencer that has stopped answering |

| Around the log | |
|---|---|
| [The Go client](client.md) | Batching for fast writers, and leaving a frozen node quickly |
| [Leaving a bad node](hedging.md) | Clients race another node instead of timing out, and a node that is cut off says so |
| [The Python client](client.md#the-python-client) | One implementation, for asyncio |
| [The command line](smaller-choices.md#the-command-line) | Why conditional appends go one at a time, and other choices |
| [The replica library](replica.md) | A digest finds divergence, and one cursor guards a store of snapshots |
| [A replica that may be wrong](outvoting.md) | Replicas vote through the log, and a snapshot is confirmed before it is written |
| [State on disk](state-on-disk.md) | A machine saves a bookmark with each batch, and its snapshots share pieces with the one before last |
| [Corrections](corrections.md) | One kind of entry takes a database past a bad entry, and past a loss |
| [The config database](configdb.md) | Applying 150,000 puts a second on one goroutine |
| [Standing in for etcd](standing-in.md) | Large requests and imports go through the log in parts, and members are only a directory |
| [Calls that leave](calls-that-leave.md) | A replica that is cut off refuses calls so that etcd's client takes them elsewhere |
| [Sixteen gigabytes](configdb.md#sixteen-gigabytes-in-one-replica) | A heap that grows by a quarter, and a snapshot that makes no fsync wait |
| [Visible on all](runs/visible-on-all.md) | Where the time goes at the peak, and why the target is missed |
| [Security](security.md) | Certificates for nodes and tokens for clients, checked from memory |
| [Slips](slips.md) | The node refuses what would destroy entries, and says what would be lost |
| [One survey](truth.md) | `status`, `/healthz` and the metrics show the same answers from every node |
| [Watching](watching.md) | Counting on the loop, and few series for each log |

| Checking | |
|---|---|
| [The model](model.md) | The handover in Promela, small enough for `make test` |
| [Modelling the prepared successor](model.md#modelling-the-prepared-successor) | The rules hold with five additions, and one successor needs fewer of them than two |
| [The simulator](simulator.md) | Whole clusters and their faults from one seed |
| [`verify`](verify.md) | The promises, checked from outside on real processes |
| [Faults that last](lasting-faults.md) | Service is required while disks are bad and zones are away, and `status` must say so |
| [Clients under faults](clients-under-faults.md) | The shipped client, through bad links, idleness and the deletion of its log |
| [The promises, on separate machines](runs/promises-on-separate-machines.md) | An independent record of what clients saw through cuts, swaps and losses of power |
| [Planted bugs](planted-bugs.md) | Which check catches which mistake |
| [The review](runs/review.md) | Reading what the checks reach least |
| [Mix-ups](mix-ups.md) | Another node's data, and another cluster's backup, are refused |
| [Archives' owners](archive-owners.md) | A rehearsal of a restore cannot write or delete in the live archive |
| [The failing seeds of restores](restore-seeds.md) | A seed that passes again proves nothing: three of six were still bugs |
| [A restore with one machine missing](one-missing-machine.md) | A committed successor is on two machines, so one cannot hide it |
| [The suite](runs/suite.md) | Few clusters at once, and what a starved machine exposed |
| [Checks that had been relaxed](runs/relaxed-checks.md) | A second reader's verdict on each, and the bounds that were put back |
| [The documents](smaller-choices.md#documents-that-are-run) | Their commands are run by the tests |
| [First use](runs/first-use.md) | Where a newcomer stumbled, on one machine and on five |
