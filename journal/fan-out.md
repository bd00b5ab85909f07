# Fan-out: stripes, and what the appends leave

- **Question.** How do twelve readers each get 150 MB/s without slowing the appends, when a pair of machines often cannot carry the log once?
- **Answer.** A heavy reader takes ranges of the log from several nodes at once. Nodes send to readers only what the appends leave of their links.
- **Status.** [Pushed batches and standing shares](push.md) have replaced its ranged stripes, and this page describes what came before them. It had replaced [a tree](#before-the-readers-tree). The target for the readers' lag is **missed**. With readers minutes behind, all appends are carried with no handover, which is [shown only at 20,000 a second on capped links](#on-capped-links). The aim of a p99 within twice that without readers is **missed** in three runs of five, and in every run of [a repeat on one machine](#capped-links-again-on-one-machine). There, on steady links with room to spare, readers at the tail **lagged eight times as much as under `969ebed`**.
- **Commits.** `3c2e90d` has the stripes and removes the tree, which `146d052` is the last to have. `3db3231` keeps a status behind its entries. `bd67dbe` limits history on every node, and [starved followers](#on-machines-that-are-short-of-processor-time) until they had their own shares again.

## The problem

Every edge of the tree carried the whole log, and a pair of our machines carried 40 to 244 MB/s. At 150,000 appends a second the readers fell 6 to 26 s behind, turned to the
replicas, and dragged the appends down. A bare relay showed the way: as a tree it gave its slowest reader 67,000 to 90,000 a second, and dealing batches over four servers gave all twelve 150,000.

## Who deals

| Option | For | Against |
|---|---|---|
| The last replica pushes each batch to the server with the shortest queue, as in the bare relay | The least lag: 6 ms at the median in the relay, where stripes have 30 to 40 | A missing batch, a slow reader and catching up each need a way to pull as well. So it is two mechanisms, with subscriptions and queues in the nodes. Not built |
| Each node sends the batches that a hash gives it | No dealer, and no requests | A weak machine sets everyone's pace: 29,000 to 37,000 a second in the relay. Not built |
| **Each reader deals ranges of positions, by ordinary reads** | The nodes keep no state. One mechanism serves the tail, history, a frozen server and a single endpoint. Handovers do not show. A link that is weak for one reader is avoided by that reader | A stripe is sent to twelve readers at once, and that burst is most of the lag. Each stripe needs a lookup, and the batch at its edge is fetched twice |

The price of letting readers deal is that they may disagree, and a stripe that two servers are asked for is fetched twice. So they all try the servers in the same order, and pass over one only when its queue is clearly longer.
One run of 16 s each, on nine servers at 150,000 a second, where the log is 154 MB/s:

| Stripe | Passed over at a queue of | Asked again after | The replicas sent, MB/s | Lag p99 of eleven readers; of a weak twelfth, ms |
|---|---|---|---|---|
| 1 MiB | 2 | 40 ms | About 300 | 63 to 76; 843 |
| 1 MiB | 3 | 40 ms | 219 to 278 | 71 to 92; 776 |
| 512 KiB | 3 | 40 ms | 193 to 229 | 65 to 80; 279 |
| 1 MiB | 4 | 60 ms | 165 to 182 | 75 to 109; 185 |

We took 512 KiB, 4 and 50 ms. A stripe is asked again only of an idle node, and only after a later stripe has come, so a slow cluster gets no extra requests.

**A status never comes from a stripe.** The design before this spread a follower over five connections, and `LOST` on one overtook entries on the others. A database then skipped up to 14,364 intact commands for good.
Now any status, and any half second without a stripe, sends the read back to one stream, which says it in order. That one rule also covers a log that goes quiet. A database asks about exactly its own position before it skips.

**Nobody moves at a handover.** A reader has connections to every node already, and each stripe's first response says which nodes to use. The list has a place for every node, so a roll changes the server of few stripes.
In the simulator no reader is 15 ms behind through rolls and swaps. Nothing is prepared ahead of the boundary, though: stripes that are already out at a new replica finish there.

**The commit point has two routes, where it had three.** The tree's push is gone, and the question that was its watchdog remains. Its answer carries up to 8 KiB of batches, which keeps delivery on a light log under four round trips.
The standby's route stays apart. It carries what the deduplication table needs, across segments, and the same message ends a segment. Merging them would put the readers' needs into the handover to save one method.

## What the appends leave

A fixed cap does not work: on three nodes each replica must send the log six times, and nobody knows a link's capacity. So the appender measures how long batches spend on the network beyond the least, without the disk's time, and
tells each replica. Above 10 ms the replica's limit falls by a fifth every 25 ms. Other nodes are refused, since they can ask another copy, and clients wait their turn.
Since `bd67dbe` the heartbeats also show each node the queue on its own link, and every node limits readers of history by that. [The capped links](#on-capped-links) say why.

- At first all three nodes were told the same delay. A weak last replica then throttled the other two, so each is now told its own.
- Clients first polled for room, and in the simulator one got nothing for three seconds. They now queue, and have a share of their own.
- **A roll makes a replica of a node whose sockets are full of history.** Four of twelve rolls cost the appends 120 to 190 ms. Stripes of history were halved to 1 MiB, and such a node started from its lowest limit.
  Most rolls then cost 25 to 100 ms, in two runs at 100,000 a second. Halving the stripes again made no difference that we could see. `bd67dbe` replaced that rule: the sockets no longer fill.
- Letting the replicas serve stripes whenever readers lag showed no gain in two pairs of runs, on links so unsteady that they would have hidden a small one. It was dropped.

## On one machine

Five nodes and twelve readers on one virtual machine of 8 cores, three runs each by turns. Times are in milliseconds.

| | The tree, `146d052` | Stripes, `3c2e90d` |
|---|---|---|
| 50,000 a second: the appends' p99 | 3.9 to 4.6 | 4.1 to 4.8 |
| The lag: p50; p99 | 2.1 to 2.7; 4.6 to 5.6 | 2.5 to 2.8; **6.4 to 7.9** |
| Seconds of CPU: the nodes; the load | 61 to 64; 17.9 to 18.4 | 59 to 62; 19.4 to 19.7 |
| 1,000 a second: the lag's p50; the nodes' CPU | 1.0 to 1.3; 18 to 21 | 0.84 to 0.94; 16 to 17 |

So where links cost nothing, stripes add about 2 ms to the lag's p99.

## On separate machines

Nine servers of 8 cores, two machines for writers and one for each of twelve readers, at 150,000 appends a second of 1 KiB, with trimming. We chose the nine from a larger pool by their links.
**These links drift by a factor of four within minutes**, and other tests shared the hosts. The bare relay deals to the shortest queue for 15 s, without faults or disks.
Every run that finished read back every entry as acknowledged. Times are in milliseconds, and the lag is the worst reader's.

**Readers at the tail, through swaps and the loss of one server.** The first row is of a build just before `3c2e90d`, and the others of `21b7155`.

| Links, MB/s | Length | Stripes: the lag's p50; p99 | The appends' p99 | `969ebed`: the lag's p50; p99 | The appends' p99 | The relay's lag p99 |
|---|---|---|---|---|---|---|
| 250 to 430 | 5 minutes, and 40 s for `969ebed` | 41; 5,198 | 57 | 22,594; 29,016 | 1,333 | 201 |
| 130 to 400 | 5 minutes | 91,292; 151,781. Stopped before the last reader had finished | 9,322, and 2% were refused | Not run | | It carried only 139,000 a second |
| The same machines | 30 s | 1,747; 3,684 | 316 | 16,425; 35,160 | 318 | 1,075 |
| | 30 s | 16,163; 18,153 | 2,937 | 11,559; 19,251 | 435 | 275 |
| | 30 s | 4,559; 10,445 | 119 | 27,427; 37,683 | 1,890 | 131 |

The target was all of it for five minutes, with a lag p99 within 1.5 times the relay's. **It is missed in every row**, and in the three short ones the relay kept up and we did not.
In the first row all twelve readers got everything, and the worst lag in five seconds was typically 100 while nine servers were up. The p99 is from the last 45 s, when five servers had to send 370 MB/s each.
On better links still, in runs of 16 to 20 s, eleven readers had a p99 of 63 to 109 and the relay 110.

**The bottleneck is the stripe servers' links, and then our recovery.** The relay uses the same six servers throughout, and falls behind as one stream that costs no more. Ours are drawn anew at each roll, so a weak machine is sometimes a
replica. Once the readers are seconds behind and apart, they share less and need more. In the fourth row the appends queued too, and the sequencer sent up to 235 MB/s more than it took in. Some of that may be the readers'
guaranteed shares, which then added up to 96 MB/s on a node, and some batches that were sent again. We did not separate the two. None of this section has been run again since `bd67dbe`.

**Readers that cannot be served in full.** Each starts a second later than the last, or three in the first row, and none catches up for long. Minutes apart would not have fitted on the disks.

| The appends' p99, and handovers that were no roll | No readers | Stripes | `969ebed` |
|---|---|---|---|
| 40 s, before the fix to rolls | 130; 1 | 354; 0 | 70; 0 |
| 20 s | 1,195; 2 | 156; 1 | 758; 4 |
| 20 s | 29; 0 | 210; 1 | 128; 1 |
| 20 s | 84; 1 | 769; 0 | 668; 1 |

No append was refused. But the aim of no handover, and a p99 within twice that without readers, **is not shown**: it held in no row, and these machines also failed it with no readers at all.
In the simulator, where links are steady and carry the log three times, twelve such readers cause no handover and every append stays under 200 ms. Without the limit that test fails.

## On capped links

To have steady links we capped them, and scaled the load. Seven servers of 3 cores had 350 Mbit/s each way, with one queue of 50 ms that drops what does not fit. Twelve writers on one machine sent 20,000 appends a second of 1 KiB,
which is half of the sequencer's link, and segments of 64 MiB rolled every 3.3 s, as at peak. **This is a scaled experiment, and says nothing about processors or disks at 150,000 a second.**
The log was filled first, and twelve readers, each on a machine of its own, then began 1, 2, ... 12 minutes behind. A small driver around package `bench`, which was not kept, ran each build with its own client.
Afterwards the whole log was read back, and matched what had been acknowledged and what each reader had got. Times are in milliseconds.

**Stripes as they were failed as badly as `969ebed`.** These runs are of 25 or 30 s, one for each figure. Without readers the p99 was 48, 44, 36 and 35.

| Each row adds to the one before | The appends' p99 | Handovers that were no roll |
|---|---|---|
| `969ebed`, begun before the other build's run had drained | 17,269 | 9 |
| `91628fe`, whose three shares of 32 MiB/s were each most of the link | 11,608 | 4 |
| Shares of 2 MiB/s | 1,817 | 0 |
| Shares of an eighth of the appends, and history limited on every node by the least queue that its heartbeats met in 25 ms | 539 | 0 |
| History starts slowly, and is read in portions of 5 ms of the limit instead of 1 MiB | 97 | 0 |
| The latest queue instead of the least | 69 | 0 |
| A new replica keeps its limit, and history starts at 8 or at 32 MiB/s. The second was kept | 81, with one pause of a second that we did not explain; 65 | 0 |

Not kept: pacing a node's fetches too (85, against 97), a target of 5 ms (65), portions of 2.5 ms (90, and 70 with a slower rise), and a slow rise without portions (110, and the readers got a third as much).

**The result,** by turns. Runs are of a minute, but the last three of `969ebed` are of 30 s. The first two rows are of `bd67dbe`'s change on `91628fe`, and the others of it on `bbfb5ec`, on other machines.

| No readers: p50; p99 | With readers: p50; p99; worst | Ratio of p99s | The readers got, a second: in all; the slowest | `969ebed`: appends a second; p99; handovers that were no roll |
|---|---|---|---|---|
| 11; 30 | 32; 82; 168 | **2.8** | 69,000; 2,347 | 9,923; 54,886; 22, and 175,838 were refused |
| 11; 30 | 21; 72; 146 | **2.4** | 75,000 for eleven; 487 | 5,222; 85,000; 33, and 403,133 were refused. A server and a reader's machine were lost in this run |
| 19; 49 | 27; 72; 157 | 1.5 | 73,000; 1,286 | 13,283; 21,037; 11 |
| 20; 44 | 33; 93; 309 | **2.1** | 68,000; 519 | 8,936; 27,984; 11 |
| 32; 119 | 28; 84; 189 | 0.7, but the run without readers was unusually bad | 77,000; 410 | 11,728; 23,478; 8 |

In all five, **every append was carried, none was refused, and the only handovers were rolls.** The readers got about as much in all as under `969ebed`. The lost machine's reader could not be checked in the first two rows,
and one more run without readers was abandoned when a second server was lost. The p99 is about twice that without readers, and not reliably within it. The likely reason is that a limit falls only once 10 ms have queued, and an append crosses up to three such links.

**Readers at the tail,** for five minutes with trimming, ten swaps and one server killed, on links of 1,333 Mbit/s, which is to 20,000 a second as 10 Gbit/s is to 150,000. There is one run of each, half an hour apart on different machines, and none of the relay.
Every reader found all 6,060,000 entries.

| | The lag: p50; p99; worst | The appends: p50; p99; worst | Handovers that were no roll or swap |
|---|---|---|---|
| `bd67dbe`'s change on `bbfb5ec` | **57**; 123; 301 | 13; 46; 114 | 0 |
| `969ebed` | 15; 615; 1,523 | 10; 38; 762 | 4, of nodes that had not been killed |

On those links one reader far behind, beside eleven near the tail, caught up at 130,000 a second before the change, and the appends' p99 was 159. With three drafts of it those were 75,000 to 95,000, and 21 to 49.
But a reader near the tail then once got nothing for 1.0 to 1.5 s, against 0.4.

## On machines that are short of processor time

[The last check of the promises](runs/promises-on-separate-machines.md#the-third-round) found that `bd67dbe` starved followers. Five virtual servers of 2 cores took 8,000 appends a second of 1 KiB, with 2,000 light clients, three more logs and swaps.
Four readers followed the log, and one of them slept at times and is left out below. Frames queue on such machines whatever is sent, so the limit stayed at its least, and a follower that got 2 MiB/s fell behind for good.
Followers therefore have their shares of 32 MiB/s again, and wait in a line of their own. Readers of history keep the small ones. Each row is one run, and times are in milliseconds.

| Build | Seconds | The followers' lag: p50; p99; worst | The heavy writers' appends: p50; p99; worst |
|---|---|---|---|
| `2219e7d`, before `bd67dbe` | 30 | 24; 141; 405 | 29; 99; 166 |
| `9e59075` | 20 | 66; 4,921; 5,815 | 27; 71; 130 |
| `9e59075` | 30 | 292; 14,103; 14,216 | 46; 116; 168 |
| `9e59075`, with no light clients and no swaps, and servers that were 14 to 41% idle | 30 | 52; 5,017; 5,259 | 28; 60; 95 |
| `9e59075`, through faults | 235 | 87,763; 183,351; 185,760 | |
| `9e59075` with every share at 32 MiB/s | 30 | 39; 262; 489 | 44; 135; 222 |
| `318e597` with only the followers' at 32 MiB/s, which was kept | 40 | 34; 223; 418 | 49; 172; 243 |

The appends pay for it. At 18,000 a second with 3,000 light clients the servers were saturated: `2219e7d` gave the appends a p99 of 3,448 and the followers one of 2,516, and `9e59075` gave 887 and 33,284.
Readers of history are limited as they were, but followers may again take 32 MiB/s of a replica's link.

## Capped links again, on one machine

This repeats [the runs on capped links](#on-capped-links) with `e60dc87`, by turns with `969ebed`. **It is scaled to 20,000 appends a second, and is not on separate machines.** Seven servers, the writers and twelve readers shared 8 or 10 cores
of a machine that ran other tests, and the data was in memory. Each server had a network namespace, behind a router that capped it each way with `tc`'s `tbf` and a queue of 50 ms. The clients' links had no cap. Times are in milliseconds.

**Readers 1, 2, ... 12 minutes behind,** on links of 350 Mbit/s. Each cluster ran for 30 s without readers, and then for 40 s with them.

| Build | No readers: p50; p99 | With readers: p50; p99; worst | Ratio of p99s | Appends a second; refused | Handovers that were no roll | The readers got, a second: in all; the slowest |
|---|---|---|---|---|---|---|
| `e60dc87` | 1.3; 6.6 | 8.6; 51; 168 | **7.8** | All; 0 | 0 | 68,000; 1,664 |
| `969ebed` | 1.3; 6.7 | 5,829; 30,114; 32,702 | | 13,487; 5,959 | 12 | 65,000; 2,763 |
| `e60dc87` | 1.4; 6.7 | 8.5; 62; 154 | **9.3** | All; 0 | 0 | 63,000; 2,472 |
| `969ebed` | 1.3; 6.9 | 5,194; 31,425; 32,399 | | 12,632; 16,999 | 13 | 59,000; 2,842 |
| `e60dc87` | 1.8; 9.9 | 8.6; 43; 115 | **4.3** | All; 0 | 0 | 72,000; 3,045 |
| `969ebed` | 1.2; 6.9 | 4,264; 24,560; 25,925 | | 12,775; 310 | 13 | 66,000; 3,057 |
| `e60dc87`, a trial with readers 15 s apart | 1.4; 6.5 | 8.1; 47; 92 | **7.2** | All; 0 | 0 | 70,000; 382 |

Every log was read back whole, and matched what had been acknowledged and what each reader had got. Readers add 33 to 55 ms to the appends' p99, about as before. The ratio is worse because these links are quicker without readers.
In each run of `e60dc87` some reader got nothing for a second or two.

**Readers at the tail,** with trimming, ten swaps, and the sequencer's node killed. The lag is the worst reader's. In every run all appends were carried, and all twelve readers found every entry as acknowledged. The bare relay was not run.

| Links, and length | `e60dc87`: the lag's p50; p99; worst | The appends' | `969ebed`: the lag's | The appends' |
|---|---|---|---|---|
| 1,333 Mbit/s, 5 minutes | 16; 58; 265 | 1.8; 6.5; 70 | 2.9; 7.3; 70 | 2.2; 5.2; 44 |
| 1,333 Mbit/s, 5 minutes | 16; 61; 269 | 2.0; 7.3; 78 | 2.7; 8.0; 86 | 2.0; 5.6; 54 |
| 1,333 Mbit/s, 5 minutes | 17; 62; 352 | 2.1; 7.4; 95 | 3.1; 7.4; 62 | 2.3; 5.3; 43 |
| 10 Gbit/s, 1 minute | 4.6; 13; 58 | 2.6; 7.6; 49 | 2.8; 8.6; 34 | 2.1; 6.5; 24 |
| 10 Gbit/s, 1 minute | 5.3; 13; 36 | 3.0; 8.1; 29 | Not run | |
| 10 Gbit/s, 1 minute | 6.3; 16; 57 | 3.5; 9.5; 48 | Not run | |
| 10 Gbit/s, 1 minute | 6.0; 16; 52 | 3.3; 9.8; 44 | Not run | |

**On these steady links stripes lag more than `969ebed` does.** The likely cause is the burst: one stripe of 512 KiB for twelve readers takes 38 ms at 1,333 Mbit/s, since the stripe was not scaled with the links, and most of the gap closes at 10 Gbit/s.
The appends' p99 and their worst were higher too, and we did not look into that.

**There was one needless handover,** in the first run at 10 Gbit/s. The standby took over from a live sequencer just as the first segment was full, and appends paused for 28 ms. The cores were 78% busy. We did not find the cause.
In the other runs of both builds the only handovers were rolls, swaps and two for the killed node.

## Limits

- On a machine that is short of processor time a reader of history may get only its small share, unless it [follows the log](bugs/reader-never-catches-up.md).
- Readers that are behind get unequal parts: the slowest had 410 entries a second and the fastest 13,000, and one got nothing for 3.5 s. A refused fetch backs off and tries again, and has no place in a queue.
- While any log is in use, a node's readers of history start at 32 MiB/s and gain a factor of seven each second. A node that is short of processor time looks like one whose link is full. Neither cost was measured on one machine.
- A share is never below 2 MiB/s, which is too much for a link of some tens of Mbit/s. The followers' 32 MiB/s are too much for one of some hundreds.
- Readers that are more than two seconds apart share no fetch, and each byte then crosses two links. Once an overload has spread the readers, the cluster has half its capacity to bring them back with. Sending such readers to a node that holds the segment would help them, and would hurt readers that lag together.
- Only the Go client reads by stripes. Any other follower's node fetches the whole log from a replica, under the limit. It does not read by stripes itself, and the tree may have served many such followers better. That was not measured.
- A machine that cannot carry the log is passed over by readers, but is still chosen as a replica.
- Stripes know nothing of zones, nor of another log's open segment.

## Before: the readers' tree

Each gateway polled the sequencer for the commit point and then fetched from a replica, and readers stayed on whichever node they had drawn. On seven servers a byte crossed
the sequencer's link six times, and at 150,000 appends/s the readers fell 17 to 44 s behind. A reader more than 64 batches behind stopped sharing its node's fetch, so lag made more traffic.

A node that takes the log in once and sends it twice feeds one reader more than it costs. The replica that forwards appends can feed one and the last replica two,
so twelve readers need nine more nodes: twelve in all, or thirteen if the forwarding replica is to be spared.

### The tree's choices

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

### The tree on separate machines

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

### What failed in the tree

- The first tree called a reader near if it was within 128 MiB of the commit point. When a whole subtree fell further behind, every node stopped its feed and read from the replicas, and none came back.
- Four large chunks in a row were to show a reader's backlog, but a page ends in a small one. So one reader in most runs stayed on one connection, and drifted behind.
- Judging nodes faster made things worse. A reader that is sent away takes its backlog along, and the next node was blamed for it.
- Pull was not built again: it is what `7b2e298` does.

- A parent's excuse for its children's lag first travelled with the batches. It then waited in the very queue that it explained, so the child now asks for it.
- A node that lagged stopped polling, because its readers were never at the end of what it knew. So it saw no lag in itself, and took the blame for its children's.
- A parent that was slow but alive was tried again each second, at 300 ms a time. Penalties now grow.
