# The readers' tree

**Question.** How do twelve readers each get 150 MB/s, when a machine's link carries the log only three or four times?
**Answer.** The nodes push committed batches down a tree whose roots are the replicas, and advise the readers to move to its leaves.
**Commits.** `feed: nodes pass committed batches to each other in a tree`, `client, python: a follower moves where its node advises`.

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

**A weak node is found by comparing edges**, as [`lag.go`](../internal/feed/lag.go) describes. At most a quarter of the nodes step aside, since under a load that is too much for all, each that did would make it worse.

## What failed

- A parent's excuse for its children's lag first travelled with the batches. It then waited in the very queue that it explained, so the child now asks for it.
- A node that lagged stopped polling, because its readers were never at the end of what it knew. So it saw no lag in itself, and took the blame for its children's.
- A parent that was slow but alive was tried again each second, at 300 ms a time. Penalties now grow.

## Limits

The tree knows nothing of zones, and each log has its own, so two busy logs may load one node. Replicas of `striped` and `etcd` have no whole copy: the first two nodes read the loglet and are the roots.
HTTP followers get no advice.
