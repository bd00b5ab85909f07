# The prepared successor

**Question:** how can a swap, a roll or a failover avoid waiting for the metadata store?
**Answer:** the chain records one successor ahead of time, and that segment's first batch decides the handover. The store hears afterwards.
**Commits:** "controller, sequencer: a prepared successor takes the store off the handover's path". The handover before it is in `7b2e298`.

## The problem

A planned swap stopped appends for a seal, a compare-and-swap, a watch and a checkpoint, and a full segment does the same every 3.5 s at peak. With very many writers the checkpoint alone took 30 to 50 ms.
A failover was mostly waiting, first by the standby and then by each client, and it was impossible while the store was down. [The model](successor-model.md) came first.

## Choices

**One successor, not two.** The model holds for a planned successor beside the standby's, but needs five more rules. With one, a planned handover replaces the standby's successor, and the log has no prepared
failover from then until the new standby has recorded its own, which is three writes to the store later. A failure in that time goes by way of the store, as every failure used to.

**One path.** An outsider does not extend the chain. It records itself as the successor and does what a standby does. If it finds another node's begin, it records that handover and starts again from there. So the chain has
only two changes, propose and promote, and no failed attempt leaves an empty segment in it.

**Drain first.** The old sequencer lets its batches in flight commit before it names the boundary, so every begin is final. The alternative sends the begin with batches still in flight. The model holds for that too, with three more rules.
It has not been built, so the two have not been compared.

**A roll passes the queue on.** When the successor is on the same node, it inherits the old sequencer's queue and streams, and the gateways send nothing twice.

**The standby holds no copy, if there is a node to spare.** Nobody can hand over without ending the successor. With the standby among the replicas, a live sequencer that lost both of them could not rule out that they had taken over,
and would wait for an operator where it used to move on. A successor of five replicas would fix that, but doubles the sequencer's traffic after a failover. So the successor is on the open segment's nodes and its writer is not: it can be
ended whenever the open segment can be sealed, or the standby answers.

**A log on `etcd` has no prepared successor.** That protocol's members are chosen apart from the log, and may come to include its standby. When the standby was lost with their majority, nobody could end
its successor, and a live sequencer could not leave: two of three runs of the test for that failed. Such a log fails over by way of the store. Moving the standby off the members would keep the
faster failover, but leaves a window at each change of members, and has no node to use in a cluster of five. It was not built.

**The standby follows heads, not entries.** A standby without a copy would have had to read the whole log over a link. It asks the sequencer for the records' heads instead. That also removed its 25 ms pace and its rules for falling behind.

**The checkpoint follows the first appends.** It is as of the boundary. The table is frozen while another thread encodes it, and the sequencer's draft keeps deciding meanwhile. The parts are 64 KiB, one in flight at a time. A table written ahead
of the boundary, or as a delta, was not built: this needs no second format, and the chain needs no new state, since an edge says whether a whole checkpoint lies before it.

**Detection.** The standby pings a busy sequencer every 2 ms, and its timeout is three times the longest recent silence, from 8 ms up. It asks no second node. It does check that its successor's majority answers, and looks again after that round trip, so
a standby that was cut off or stalled does not act on an old silence. Heavy writers keep a call open at the standby, which says where to send. The store's leader is no longer moved away from a busy sequencer.

## What the checks found

- `GetChain` could show a segment as open after a client had read its successor's entries. It now asks the successor, and says so if that does not answer.
- After a power cut, sealing the successor and then the open segment waited twice for the absent member. The two seals now run at once, which the model allows.
- An accepted loss at first dropped a successor that could not be reached, so a loss accepted on a node that was cut off gave up entries that were safe. The successor is now only marked, and is dropped when a handover cannot end it.
- I let a node act on its own word if the standby had only just been lost. A node that was back from a cut then took a healthy log. Gateways now watch the standby together with the sequencer instead.
- A prepared file leaked when its log was deleted during the compare-and-swap.

A review then compared the code with the model, and found four faults in what the model leaves out. Each has a story.

- After an operator had given up a successor, nodes ignored every handover from that segment, the next successor's too. That one took over, was never recorded, and the log stayed down. No test had accepted such a loss and then appended.
- A node that had run the successor that was given up kept its writers' table, and could follow the replacement, which has the same number. It panicked when it next took over.
- A reader of that successor likewise went on at its old offset in the replacement, and its node panicked. It now finds its place again, and is told of the gap.
- A node that clears its folder of unnamed copies took a successor's copy for one, and deleted acknowledged entries of a handover that was not yet recorded.
