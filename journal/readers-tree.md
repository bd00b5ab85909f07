# The readers' tree

**Question.** How do twelve readers each get 150 MB/s, when a machine's link carries the log only three or four times?
**Answer.** The nodes push committed batches down a tree whose roots are the replicas, and advise the readers to move to its leaves.
**Commits.** `feed: nodes pass committed batches to each other in a tree`, `client, python: a follower moves where its node advises`, `server, client: a follower that is behind reads over several connections`, `feed: a tree that lags stays one stream, and weak nodes are remembered`.

## The problem

Each gateway polled the sequencer for the commit point and then fetched from a replica, and readers stayed on whichever node they had drawn. On seven servers a byte crossed
the sequencer's link six times, and at 150,000 appends/s the readers fell 17 to 44 s behind. A reader more than 64 batches behind stopped sharing its node's fetch, so lag made more traffic.

A node that takes the log in once and sends it twice feeds one reader more than it costs. The replica that forwards appends can feed one and the last replica two,
so twelve readers need nine more nodes: twelve in all, or thirteen if the forwarding replica is to be spared.

## Choices

**Every node works out the tree; nobody hands it out.** A planner on the sequencer would always be consistent, but it changes at a swap and would have to learn the readers again while they wait.
The inputs are the segment's placement and one count for each busy log in the pings. Views may differ for a moment, so the order of parents and children depends on the chain alone,
and there can be no cycle.

**Readers fill the last nodes of that order, and replicas avoid nodes with readers.** A roll draws new replicas every 3.5 s. A replica on a leaf would move its two readers each time, and the planted bug
`replicas-displace-readers` shows that. A node with readers is still drawn now and then, so that its disk is used.

**Advice, not redirection.** A node cannot know which endpoints a client has. So it names several, the stream goes on, and the edges follow where the readers really are. Surplus readers
and vacancies are paired in order, so one round of advice is enough and no reservation is needed.

**Push, with the old poll as a watchdog.** Pulling costs a round trip for each level and each batch. A pushed batch is its own commit point. In the simulator, delivery from a writer's gateway to a reader's
takes 3.5 round trips with one level, and each further level adds half of one. The poll goes on every 10 ms, which tells a node that a batch is overdue without any heartbeat on an idle log.

**A parent is blamed only after the sequencer has answered.** Links fall silent by themselves for 100 to 500 ms. A node that blamed its parent for its own silence would work its way up to the replicas.

**A weak node is found by comparing edges**, in `fanout/lag.go`. At most a quarter of the nodes step aside, since under a load that is too much for all, each that did would make it worse.

**A follower that is behind reads over five connections.** One connection carried 40 to 290 MB/s. Four more streams join the read, the node deals its chunks to whichever is free, and the client
orders them. Stripes by position would need no state at the node, but each stream would be a scan of its own, and a follower far behind would be fetched four times.

## On separate machines

Virtual machines of 8 cores, 1 KiB entries, 12 readers on machines of their own, with `switchyard sizing`. Every run read back every entry as acknowledged. The lag is the worst reader's, in milliseconds.
**These machines were at or below what three crossings need.** At 150,000/s a node must send 310 MB/s, and four connections between two servers carried 153 to 540 MB/s, with a median of about 380.
The bare relay has the same shape and no disk. Its three runs, within 20 minutes, show how much the links drifted. Each row is a later build, and was measured for 20 or 25 s.

| 150,000/s | Servers | Lag p50 | Lag p99 | Appends' calm p99 |
|---|---|---|---|---|
| The bare relay | 14; 16; 16 | 27; 10; 4,354 | 568; 466; 5,997 | |
| No readers | 14 | | | 12.4 |
| The first tree, one connection for each edge | 14 | 17,334 | 20,955 | 9.9 |
| Four connections between nodes | 14 | 10,609 | 16,499 | 11.5 |
| A lagging subtree stays one stream; several connections to a reader | 14 | 329; 248 | 2,359; 1,649 | 10.6; 15.3 |
| A standing backlog counts against a node | 16 | 156; 309 | 513; 1,758 | 15.1; 10.3 |
| Samples of 150 ms instead of 250 (given up) | 16 | 1,313; 2,949 | 3,383; 9,429 | 13.1; 12.2 |
| The same, two roots and one level less, by using the forwarding replica (given up) | 16 | 14,156; 1,479 | 16,548; 4,030 | 60.4; 14.5 |
| 250 ms again, and readers widen reliably | 16 | 373; 76 | 967; 2,183 | 12.8; 16.1 |

So all the appends were carried, and in the builds that were kept readers raised their calm p99 by at most a third, but **a lag of 100 ms was not reached**, by the bare relay either. The cause that the traces show most often is a roll that
draws a weak machine as the last replica, which every reader then waits for until it steps aside, about a second later.

Twenty minutes later two fresh sets of machines were weaker, at 90 to 460 MB/s, and on the second the bare relay carried only 79,000 of 150,000/s. There Switchyard's readers fell up to 29 s behind and turned to the
replicas, and appends waited 1.3 s at the median. So the comparison with the old build is at half the rate, on 16 servers, in three turns:

| 75,000/s | Lag p50 | Lag p99 | Appends' calm p99 | Most crossings on any link |
|---|---|---|---|---|
| No readers, one run | | | 15.2 | 2.06 |
| `7b2e298` | 409; 7,397; 2,646 | 2,431; 9,372; 3,084 | 12.4; 25.1; 11.0 | 5.39; 6.09; 6.52 |
| The tree | 25; 41; 75 | 799; 276; 743 | 9.6; 14.5; 28.5 | 3.18; 3.11; 3.23 |
| The bare relay | 13; 16; 149 | 1,090; 173; 1,030 | | 3.03; 3.04; 3.17 |

The tree's lag p99 was 0.7, 1.6 and 0.7 times the bare relay's. The sequencer's link had 2.09, 2.07 and 2.16 crossings.

**Ten minutes at 75,000/s,** through 30 swaps, a restart of all 16 nodes, a kill and a capped link: all 45,750,000 entries were read back, and no link averaged over 3.16 crossings. The calm p99 was 15.4 and the lag's p50 39.
Until the cap, the worst lag in ten seconds was typically 300 to 500, and 1,189 at most. The lag's p99 over the whole run was 3,142, which the cap caused.

**A weak machine was left more slowly than in the simulator,** where all readers are back within 3.5 s. A leaf was capped at 75 MB/s each way, half of what it sent. It stepped aside only after 11 s, and two sound nodes did so before it.
The lag peaked at 5.7 s, and was gone about 24 s after the cap. Appends waited up to 1.3 s in that run. Why the blame went astray was not established.

## What failed

- The first tree called a reader near if it was within 128 MiB of the commit point. When a whole subtree fell further behind, every node stopped its feed and read from the replicas, and none came back.
- Four large chunks in a row were to show a reader's backlog, but a page ends in a small one. So one reader in most runs stayed on one connection, and drifted behind.
- Judging nodes faster made things worse. A reader that is sent away takes its backlog along, and the next node was blamed for it.
- Pull was not built again: it is what `7b2e298` does.

- A parent's excuse for its children's lag first travelled with the batches. It then waited in the very queue that it explained, so the child now asks for it.
- A node that lagged stopped polling, because its readers were never at the end of what it knew. So it saw no lag in itself, and took the blame for its children's.
- A parent that was slow but alive was tried again each second, at 300 ms a time. Penalties now grow.

## Limits

The tree knows nothing of zones, and each log has its own, so two busy logs may load one node. Replicas of `striped` and `etcd` have no whole copy: the first two nodes read the loglet and are the roots.
HTTP followers get no advice, and Python's use one connection. A reader that is more than 128 MiB behind its own node is fetched for separately, which costs that node one more crossing and a replica another.

More nodes do not lower the three crossings, since some node must send twice. Cutting the log into stripes, each with a tree of its own, would: a node that takes an eighth of the log and sends it
to twelve others has 1.6. That is the next thing to try where links are weaker.
