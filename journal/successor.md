# The prepared successor

- **Question.** How can a swap, a roll or a failover avoid waiting for the metadata store?
- **Answer.** The chain records one successor ahead of time, and that segment's first batch decides the handover. The store hears afterwards.
- **Status.** It stands. The figures here are of the builds that first had it, and [failure detection](failure-detection.md) has later ones.
- **Commits.** `cbbc8a1`. The handover before it is in `7b2e298`.

## The problem

A planned swap stopped appends for a seal, a compare-and-swap, a watch and a checkpoint, and a full segment does the same every 3.5 s at peak. With very many writers the checkpoint alone took 30 to 50 ms.
A failover was mostly waiting, first by the standby and then by each client, and it was impossible while the store was down. [The model](model.md#modelling-the-prepared-successor) came first.

## Choices

**One successor, not two.** The model holds for a planned successor beside the standby's, but needs five more rules. With one, a planned handover replaces the standby's successor, and the log has no prepared
failover from then until the new standby has recorded its own, which is three writes to the store later. A failure in that time goes by way of the store, as every failure used to.

**One path.** An outsider does not extend the chain. It records itself as the successor and does what a standby does. If it finds another node's begin, it records that handover and starts again from there. So the chain has
only two changes, propose and promote, and no failed attempt leaves an empty segment in it.

**Drain first.** The old sequencer lets its batches in flight commit before it names the boundary, so every begin is final. [Both ways were built](drain.md).

**A roll passes the queue on.** When the successor is on the same node, it inherits the old sequencer's queue and streams, and the gateways send nothing twice.

**The standby holds no copy, if there is a node to spare.** Nobody can hand over without ending the successor. With the standby among the replicas, a live sequencer that lost both of them could not rule out that they had taken over,
and would wait for an operator where it used to move on. A successor of five replicas would fix that, but doubles the sequencer's traffic after a failover. So the successor is on the open segment's nodes and its writer is not: it can be
ended whenever the open segment can be sealed, or the standby answers.

**A roll keeps the standby.** Replicas are drawn anew at each roll, so a quarter of the rolls on nine nodes, and half on five, gave the standby a copy and replaced it. The new one had no table for a moment, every few seconds at peak,
and each heavy writer made a new spare connection. The standby is now passed over for an equal node that spreads the copies over as many zones, until it has a quarter more free space. The price is that its disk fills later than the others.
To prefer a standby with a table to one without a copy would have been less code, but gives up the property above.

**Heavy writers hear of a swap's sequencer beforehand.** Their spare is at the standby, and a swap that names another node now moves it there when the request is stored. The handover does not wait for them.
No append waited for that connection before either, so this shortens only the time for which they take an extra hop.

**A log on `etcd` has no prepared successor.** That protocol's members are chosen apart from the log, and may come to include its standby. When the standby was lost with their majority, nobody could end
its successor, and a live sequencer could not leave: two of three runs of the test for that failed. Such a log fails over by way of the store. Moving the standby off the members would keep the
faster failover, but leaves a window at each change of members, and has no node to use in a cluster of five. It was not built.

**The standby follows heads, not entries.** A standby without a copy would have had to read the whole log over a link. It asks the sequencer for the records' heads instead. That also removed its 25 ms pace and its rules for falling behind.

**The checkpoint follows the first appends.** It is as of the boundary. The table is frozen while another thread encodes it, and the sequencer's draft keeps deciding meanwhile. The parts are 64 KiB, one in flight at a time. A table written ahead
of the boundary, or as a delta, was not built: this needs no second format, and the chain needs no new state, since an edge says whether a whole checkpoint lies before it.

**Detection.** The standby pings a busy sequencer every 2 ms, and its timeout is three times the longest recent silence, from 8 ms up. It does check that its successor's majority answers, and looks again after that round trip, so
a standby that was cut off or stalled does not act on an old silence. Heavy writers keep a call open at the standby, which says where to send. The store's leader is no longer moved away from a busy sequencer.

**A second opinion.** At first the standby asked no second node. On separate machines with 1% of packets lost, it then failed over needlessly 2, 1, 3 and 0 times in a minute at 30,000 appends a second,
against 1, 0 and 1 for `7b2e298`. I take the cause to be one lost packet on the standby's own connection, which costs the log nothing. So in the round trip that checks its successor, the standby now also asks the replicas whether they
have heard the sequencer in the last 4 ms. One that has vetoes the failover, until the silence has lasted 100 ms.

**A trial before the close watch.** I first let any log with 5,000 entries a second have the 8 ms timeout at once. On a starved machine an end-to-end test then saw a needless failover within half a second.
The watch now needs 4 MB or 25,000 entries a second, and a sequencer is observed for 500 ms before the short timeout applies to it.

## What the checks found

- `GetChain` could show a segment as open after a client had read its successor's entries. It now asks the successor, and says so if that does not answer.
- After a power cut, sealing the successor and then the open segment waited twice for the absent member. The two seals now run at once, which the model allows.
- An accepted loss at first dropped a successor that could not be reached, so a loss accepted on a node that was cut off gave up entries that were safe. The successor is now only marked, and is dropped when a handover cannot end it.
- I let a node act on its own word if the standby had only just been lost. A node that was back from a cut then took a healthy log. Gateways now watch the standby together with the sequencer instead.
- A prepared file leaked when its log was deleted during the compare-and-swap.

A review then compared the code with the model, and found four faults in what the model leaves out. Each has a scenario.

- After an operator had given up a successor, nodes ignored every handover from that segment, the next successor's too. That one took over, was never recorded, and the log stayed down. No test had accepted such a loss and then appended.
- A node that had run the successor that was given up kept its deduplication table, and could follow the replacement, which has the same number. It panicked when it next took over.
- A reader of that successor likewise went on at its old offset in the replacement, and its node panicked. It now finds its place again, and is told of the gap.
- A node that clears its directory of unnamed copies took a successor's copy for one, and deleted acknowledged entries of a handover that was not yet recorded.

A second review found two faults in the standby's invitation, which sends appends to the successor while the open segment may still go on. The model has no gateways, and the sweep had found neither.

- A standby whose seal failed kept the invited appends. The gateway had them answered by the open segment, and they landed again at the next real takeover if the log had forgotten their tokens by then.
  A successor now holds appends only while a takeover is under way.
- A gateway that lost the standby went back to the open segment, and passed on its `REFUSED` for an append that the successor then landed. Such a refusal is now `UNKNOWN`.

On [separate machines](runs/promises-on-separate-machines.md), 3 of 11 calm rolls failed once and paused for 33 to 43 ms. A standby whose successor had been closed prepared another at once, and so raced the handover that had closed it.
It now waits as long as it would for any other node's successor. A scenario reproduces the race; the rolls have not been measured again.

## Measurements

Five nodes and the load shared one 32-core machine, at 150,000 appends a second of 1 KB. Old and new ran by turns, three times each, and every run is listed. A figure is the worst latency that a client saw
around an event, in milliseconds. Only the calm case had readers. The new build is `1eba3cc`, or `9e41809`'s change on top of it for the rows marked †.

| Case | `7b2e298` | Prepared successor |
|---|---|---|
| 25 swaps: the median one | 9.6, 7.8, 9.4 | 8.2, 8.9, 8.0 |
| The worst of those | 21, 15, 63 | 10, 13, 11 |
| The sequencer frozen, 6 times: median | 67, 69, 71 | 21, 20, **83** |
| The worst of those | 68, 72, 232 | 23, 21, 88 |
| The sequencer killed, 4 times: median † | 40, 42, 40 | 23, 25, 23 |
| The worst of those | 46, 49, 49 | **51**, 27, 23 |
| The same when it led the metadata store, 6 times: median | 72, 60, 63 | 24, 23, 25 |
| The worst of those | 81, 92, 75 | 72, 25, 65 |
| Calm for 18 s with 12 readers: p99 | 5.2, 5.2, 5.2 | 5.0, 5.4, **6.6** |
| Needless handovers in that time | 0, 0, 0 | **1**, 0, 0 |
| Cores during the swaps | 3.2, 3.1, 3.0 | **3.8, 3.8, 3.7** |
| 8 swaps under 60,000 writers: median † | 110, 99, 122 | **133, 157, 122** |
| A gateway killed under that crowd † | 406, 377, 338 | **428, 536, 512** |

What is still wrong:

- **The crowd is slower than it was, and not only at a swap.** Its median latency at the end of a run rose from 8–14 ms to 19–40. I had expected the checkpoint to be the crowd's whole problem. The same builds also
  brought the node's memory limit and the larger deduplication table, and the three have not been measured apart. In a profile on a busy machine, garbage collection took 22% of the nodes' CPU, and `overload.Guard`, which asks every socket for its
  backlog, took 6%. The next experiment is a run with `GOMEMLIMIT=off`.
- **One hiccup slowed failovers for a long time.** The run with 83 ms was on a contended host. One silence of a 20 ms tick made the timeout 60 ms for the next 20 s, which fits the figure, though I did not trace it.
  Since `0248f5a` the close watch has an estimator of its own, and begins when the standby sees that the log is busy. Before, it never covered a log's first segment.
- **The 8 ms floor gave one needless handover in 54 calm seconds.** No append in that run waited longer than 8.1 ms, but the aim is none in 30 minutes.
- A killed sequencer now costs as much as a frozen one, about 22 ms, though its connections close at once. Where that time goes has not been measured.

## Against the targets

These runs are later than those above. `727e002` and `7b2e298` ran by turns on one 32-core machine, three times each, at 150,000 appends a second of 1 KB with 12 readers, after a warm-up of 5 s.
The host was mildly contended in the first run: it kept the cores waiting for 38 s of the new build's 252 and 8 s of the old one's 121, and for at most 3.4 s in the others.
A figure is the median/worst, over a run's events, of the worst latency that a client saw, in milliseconds. "Calm" is the same for windows without an event.

| Case | `7b2e298` | `727e002` | Its calm | Target |
|---|---|---|---|---|
| 25 swaps | 12.0/18.9, 9.8/14.9, 9.2/11.2 | 10.8/24.5, 9.6/15.0, 10.4/26.2 | 8.5/44.5, 5.8/8.5, 6.4/9.9 | Within 1/3 of calm: **missed** |
| 11 rolls | | 8.2/11.3, 7.0/9.8, 6.0/8.2 | 8.1/9.9, 5.8/9.1, 5.6/7.8 | The same: met, but for 0.2 in one median |
| The sequencer killed, 5 times | 44/56, 54/57, 42/51 | 25.6/28.3, 25.4/31.3, 25.3/33.9 | 7.0/7.9, 6.9/10.0, 7.6/10.9 | Within 20: met in the median, **missed** by up to 3 in the worst |
| Frozen, 5 times | 69/71, 69/80, 70/76 | 23.1/29.9, 24.2/28.5, 24.5/25.9 | 7.0/9.2, 7.9/9.1, 6.5/8.7 | Met, but for 0.7 in one worst |
| Cut off, 5 times | 72/76, 69/75, 77/254 | 26.2/**109**, 32.4/**89**, 22.6/**134** | 6.4/7.8, 6.1/8.0, 6.6/7.8 | **Missed** in one median and in every worst |
| Killed while the store is down, 3 times | | 25.3/25.9, 22.1/23.7, 24.4/48.6 | 6.4/6.7, 6.1/6.7, 7.1/7.4 | It fails over: met |
| A follower frozen, 3 times | | 8.4/13.4, 7.6/14.2, 10.1/19.4 | 6.1/9.6, 5.9/6.7, 7.1/8.1 | No worse than 7 to 15: **missed** in one worst |
| 15 swaps with 10 ms added to each fsync | | **1,380/1,644**, 70/83, 67/84 | **1,351/1,599**, 42/53, 41/49 | Within one fsync: **missed** |
| 6 swaps under 60,000 writers, no readers † | | 27.6/32.5, 31.6/33.4 | 22.7/28.7, 22.3/30.0 | Within 1/3: **missed** |

† Two runs of `d3e064d` on a quiet host. A gateway killed under those writers cost 321 and 518 ms.

- **With readers, a swap is no faster than it was**, and its worst is slower. Calm is worse too, which misses its own target: the old build's was 6.6/9.0, 5.0/9.6 and 5.0/7.5. The nodes took 6.3 to 6.5 cores, against 5.2 to 5.6.
- **In every run a silent cut took 89 ms or more at least once.** The replicas' veto lasts up to 100 ms and may be the cause, but this was not traced.
- **With slow fsyncs, the first run had a standing backlog of 1.3 s**, and three needless handovers. [The disk rig had too little room](flow-window.md#the-standing-backlog), as far as could be found out. In the other two the median 100 ms had a p50 of 32 and 31 ms, and a p99 of 41 and 40.
- **False failovers:** none in three calm runs of 40 s, which is far short of the 30 minutes of the target. There was one with slow fsyncs, and none in the other cases; the old build had two. One run with the store down had a needless handover of another kind.
- **The readers' worst lag** was 67 to 78 ms with the sequencer frozen, against over 1,000 before. It passed the target of 100 in each run of cuts (119, 102, 142), and once with a follower frozen (105).
- **The pause in the chain is a little less than what clients felt.** Its medians were 5.4 to 6.4 ms for swaps, 3.7 to 4.3 for rolls, and 17 to 26 for failovers. That is 2 to 8 ms less, or about one calm append. It showed the slow cuts (106, 83, 126), but not the standing backlog (160/367).

On `d3e064d`, 60,000 writers with no event had a p50 and p99 of 6.4 and 104, **1,521 and 6,316**, and 7.2 and 32, against a target of 15 for the p99. Each run measured 9 s after a warm-up of 8, on a quiet host.
The second carried 158,000 appends a second, so it was working off a backlog from its start.

## Around the boundary

**Draining.** The batches in flight get 100 ms to commit, and are then sent again. A sequencer that hands over to its own node, as for a full segment, waits up to a second if its commits have been slow.
So an overloaded log does not send a window twice at each roll. The metric of the pause includes that wait, though appends are answered throughout.

**Invitations.** Gateways send appends to a successor before the open segment has ended, so that those share the begin's fsync. The takeover may still be
abandoned. So a successor that goes back to Prepared drops its queue, and a gateway that goes back to the open segment reports that one's refusal
as `UNKNOWN`. [A model](../spec/invitation.pml) shows that an append lands twice, or after its refusal, without these two rules.

**Standing in.** A successor whose begin fails, as on full disks, stands in if the old sequencer had published its boundary: it is Failed, and answers tail checks with that boundary.
No later segment can acknowledge anything until it has been ended, which a tail check rules out. With any other boundary it is Closed, since the next successor might find a lower one.

**The table.** A node that may take over follows the sequencer's deduplication table by the records' heads, without their entries, and after a seal it gets
the last few heads from the replicas. A large checkpoint is encoded on another thread, and written in parts between the appends.

**Clients.** A heavy writer keeps its spare connection at the standby, and the handover never waits for a client. Once a swap to another node is requested, a heavy writer's next answer names that node, and the writer connects there. Until it has moved, its appends go through the old node, with one more hop.
To move, it stops sending until those are answered, so that it sends nothing twice. Heavy readers' shares end with the old segment, and the next use the same connections.
Only one thing comes after the boundary: a node with readers asks the new sequencer for the commit point once it hears that the begin has committed.
