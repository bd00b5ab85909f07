# Failure detection: a majority decides that a node is lost, and a comparison that it is slow

- **Question.** When is a node lost or too slow, and who says so?
- **Answer.** While any log is in use, all nodes send each other heartbeats that carry their votes. A sequencer is lost when a majority of its replicas has lost it, or when it says that it cannot reach its quorum. It is slow only when a load test finds a better node.
- **Status.** It stands. It replaced the close watch, its trial period, the veto and the separate votes, which `969ebed` has. Of [the earlier designs](#the-earlier-designs), the penalty and the rule for dropouts remain. Twenty calm minutes of an earlier build had no false failover. At peak a failover [just misses its target](#the-release) of calm + 20 ms.
- **Commits.** `4b21964` has the verdict, `369f2b1` the checks with cuts held in place, and `360cbc7` the comparison.

## The problem

The rules had come to patch each other. An 8 ms timeout caused false failovers, so it got a trial period of 500 ms, an estimator of its own, and a veto for any node that still heard the sequencer.

- A freeze 0.25 s after a sequencer had moved cost 135 to 142 ms, and one after 1.5 s cost 17 to 20. A log under 4 MB/s and 25,000 appends a second always got the slow timeout.
- A sequencer that kept one link, to its standby, was not replaced for 7 to 60 s, though the other four nodes held every majority. No check required service under a partial cut.
- Seven places asked whether other nodes agreed, each by its own rule.
- At maximum throughput on separate machines, a saturated sequencer was moved as weak in every run.

## Lost

Only the chosen design was built. The others were decided by reasoning.

| Option | |
|---|---|
| The standby asks the replicas in the round trip that checks its successor, as in Raft's pre-vote | It serves only sequencers. A node's clients must be told of its loss too, whatever its role |
| Ping and answer between all pairs, skipped where other traffic flows | It needs as many messages and a timer for each, and the timeout grows with the distance |
| A few observers for each node, as in Rapid | It scales further, but a segment's replicas need not be among its sequencer's observers. Spacing the heartbeats of a cluster of more than nine nodes is simpler |
| **One-way heartbeats between all pairs, every 4 ms, each with the sender's votes** | Every node knows the state of every link. The nodes miss a frozen process at the same moment, so the vote adds half a round trip. The estimators are warm wherever the next sequencer is |

An idle cluster sends no heartbeats. One append or tail check starts them everywhere, until a second after the last. So a log that is used less often than that finds a loss by a ping, in 100 ms.

**Check-quorum is the sequencer's word, and another node's act.** A sequencer says which of its links are down. If those leave it without a majority of its replicas or without two witnesses, a node that has both takes over.
The sequencer closes nothing itself, since it cannot know that anyone could succeed it. Links go down only after 100 ms or more, so slowness alone does not do this.

**A node that was away abstains.** After a pause or a cut it casts no new vote for as long again, up to 1.5 s. That replaced the rule that a suspicion must be new when the metadata store answers,
and it is why a cluster that is frozen whole and resumes node by node keeps its sequencers.

**Where no majority answers**, as when an operator has given up a segment whose replicas are gone, a node takes over if nobody that it hears has heard the sequencer for 3 s, and the store answers before and after.

### The timeout

A build that recorded every silence ran at 150,000 appends a second with 12 readers, on one quiet machine: three calm minutes, and 24 freezes. It suspected a node 8 ms after its last frame.
Nearly all the silences that three nodes shared were of at most 10 ms. There were stalls of 15, 16 and 40 ms, and one run had eleven of 12 to 18 ms, probably as its load began. The one of 40 ms was the sequencer's, and caused the one false failover. We did not find its cause.
So a timeout of 16 ms, which `4b21964` had, buys little over 10, and one that outlasts every stall would cost more than a false failover does. It is 10 ms: 4 between heartbeats, and 6 overdue.

### Measured

One machine of 32 cores, five nodes, one writer and 12 readers. `e258443` and `969ebed` ran by turns, three times each, and the sequencer's node was killed, frozen and cut off in turn
(`make bench ARGS='failovers quiet-failovers moved-failovers'`). A run of `e258443` had 21 events, and one of `969ebed` only 9, to save time. The detector logs nothing, so a temporary patch printed its votes and timeouts.
Each figure is the worst latency of an append in milliseconds, as the median and the worst of a run's events. The target was calm + 20, and calm + 35.

| | Run | `969ebed` | Calm | `e258443` | Calm | Above calm |
|---|---|---|---|---|---|---|
| At 500 a second | 1 | 119; 144 | 2.6; 2.9 | 17.1; 20.8 | 2.5; 5.3 | + 15; + 15 |
| | 2 | 121; 129 | 2.6; 3.4 | 18.2; 23.6 | 2.7; 3.5 | + 15; + 20 |
| | 3 | 111; 127 | 3.3; 4.1 | 19.0; 43.1 | 3.3; 4.5 | + 16; **+ 39** |
| At 150,000 a second | 1 | 22.2; 130 | 8.5; 14.7 | 45.9; 98.6 | 9.9; 43.6 | **+ 36; + 55** |
| | 2 | 22.9; 25.4 | 7.8; 13.5 | 29.1; 67.1 | 8.4; 12.8 | **+ 21; + 54** |
| | 3 | 25.7; 131 | 9.4; 12.6 | 33.8; 47.4 | 10.0; 19.1 | **+ 24**; + 28 |
| The same, 0.25 s after it moved | 1 | 134; 139 | 8.1; 9.9 | 34.2; 445 | 7.5; 20.7 | **+ 27; + 424** |
| | 2 | 49.1; 146 | 8.4; 11.6 | 32.9; 82.5 | 9.1; 18.4 | **+ 24; + 64** |
| | 3 | 44.6; 152 | 9.5; 12.6 | 29.8; 77.5 | 9.0; 12.4 | **+ 21; + 65** |

Bold figures miss the target. **Both rows at peak miss it in every run, and with a settled sequencer the median is worse than that of `969ebed`.** The quiet log misses it by one event of 63, whose pause was only 18 ms; we do not know what added the rest.
No run had a handover that was not caused. The virtual processors waited for the host's for 16, 2 and 13 s in all in the three runs at peak, and for 1, 1 and 8 s in those of `969ebed`, which were half as long.
An earlier single run of each case, in the table's order, gave 17.3; 32.7, 42.1; 96.2 and 38.1; 79.1, against 112; 127, 42.8; 142 and 133; 161 for `969ebed`.

**Twenty calm minutes at peak had no false failover**, which meets the target. They were three runs of 400 s of `a3ac192` (`make bench ARGS='-scale 1.3334 calm'`), with 351 planned handovers, and five suspicions in all.
The p99 was 5.4, 5.7 and 5.4 ms, and the worst latency 16, 51 and 25. The load had one writer, where the target names twelve.

**With twelve writers**, `c26daf9` and `969ebed` then ran by turns, three times each, with nine events in a run (`-load-flags '--clients 12'`). No run had a handover that was not caused.

| Median; worst | `969ebed` | `c26daf9` | Its calm | Above calm |
|---|---|---|---|---|
| At 500 a second | 110; 122, 118; 129, 116; 123 | 21; 50, 18; 71, 17; 32 | 3; 5, 3; 4, 3; 3 | + 17; **+ 45**, + 15; **+ 67**, + 14; + 28 |
| At 150,000 a second | 29; 176, 30; 186, 32; 180 | 56; 82, 43; 78, 37; 40 | 12; 14, 10; 16, 9; 13 | **+ 44; + 67**, **+ 33; + 62**, **+ 27**; + 27 |
| The same, just after it moved | 96; 175, 100; 183, 161; 188 | 39; 54, 46; 66, 42; 51 | 9; 13, 12; 14, 11; 14 | **+ 30; + 41**, **+ 34; + 51**, **+ 31; + 36** |

So the worst failover at peak is less than half of what it was, and one just after a move costs no more than any other. But **the median at peak is worse than it was**, by 4 to 27 ms. The pauses' medians are 19 to 36 ms in both builds
when the sequencer is settled, so the difference is in what follows: the writers' move to their spares, and their backlog. [A trace](#what-followed-the-pause) later showed that guess to be wrong.

### Where the time goes

The nodes log the steps of each handover. A typical failover at peak takes 12 to 17 ms to detect, 1 to 2 to end the segment, 1 to replay and 2 to begin. The clients' median is 10 to 15 ms above the median pause,
which we take for the backlog; in `969ebed` it was 3 to 7. Those costs alone use up the 20 ms. The outliers have two causes.

- **Timeouts that the sequencer had earned.** In 21 of the 63 events with a settled sequencer, the voters' median timeout was above the least, 10 ms. All ten pauses of more than 40 ms had one of 15 to 50, and detection took 37 to 77 ms of them.
  The estimator remembers a delay for 20 s, and these faults come every 4 s, so the delays may be those of the faults before. A smaller factor and a shorter memory were not tried.
- **Ending a segment that has just moved.** That took 11 to 15 ms in ten of the 63 events, and 50, 59 and 407 ms in three. With a settled sequencer it never took more than 4.
  A seal ends by reading the last batch, and a read passes over a node that is down or is known to be a sequencer, but not one that is only lost. So the read probably goes to the dead node first, and waits at least 10 ms for its hedge.
  We tried `a3ac192` with `byPreference` ranking a lost node last. In one run of 21 events no end took more than 5 ms, and the result was 31.3; 67.5 against a calm 9.7; 20.9, which still misses the target. That change has since been made.

In the benchmark `overload` at a tenth of its size, on a busy machine, with up to 26,000 appends a second and latencies of 1.5 s, there was no handover but the rolls (one run of a minute).

### What followed the pause

I had blamed the writers' move and their backlog. A temporary patch then logged each step of the clients, the sequencer and the disks in microseconds, for about sixty failovers with twelve writers at peak and twenty with 60,000 clients.
Twelve writers are on their spares 1 ms after the verdict. The time went elsewhere, and four of the five causes were waits for something that was not needed.

| What the trace showed | Cause | Change |
|---|---|---|
| Two batches committed, and then none for 6 to 10 ms, every time | The successor has the lost node among its members, and the third batch is the first to be relayed. The path avoided nodes whose links were down, which takes 100 ms, but not lost ones. The same mistake had been mended once before, for reads | One predicate, `Peer.Absent`, for all routing (`39a4dd9`) |
| In three failovers of five, the takeover began 6 to 12 ms after the cluster's verdict | It needs the votes of the standby and two replicas, so it took the longest of three timeouts | A node that has missed a heartbeat joins a majority that has voted without it (`e2759e1`) |
| In about one of ten, most writers' requests had arrived, and waited 25 to 50 ms before the log was looked up | The standby's table of file descriptors had reached a power of two. Linux waits for an RCU grace period to double it: 11 to 36 ms in a loop that only calls `dup`. I first suspected delayed acknowledgements, and then the metadata store | A node grows the table when it starts (`8e69276`) |
| After a freeze, all twelve readers got nothing for half a second, and ended up 1 to 4 s behind | The other replicas refused the stripe servers' fetches, having a backlog, and the fetch then waited five seconds for the frozen one | A refusal does not wait for a lost member (`37f912b`). The worst lag with 60,000 clients fell to 0.2 to 0.4 s. My first version made the loop spin on an absurd limit, which the loglets' conformance suite found (`63c7c9d`) |
| One failover with 60,000 clients took 2.1 s, half a second after a roll | Probably the roll had replaced the standby, and the new one replayed a segment. That run's logs were not kept | [A roll keeps the standby](successor.md#choices) (`3f87f6e`) |

**Not kept: telling clients one after another.** With 60,000 clients the handover takes 30 to 55 ms from the verdict, and not 6, because the standby is telling a thousand clients to move meanwhile.
One goroutine that told them in turn gave 27 to 49 ms in four failovers, against 17 to 54, and the last client heard 10 to 25 ms later. That was no gain, and it was not committed.

**Not explained:** once, a replica got no relayed batch for 235 ms after a failover. The new sequencer had been cut off eight seconds before, so one of its connections may still have been backing off.

### The release

`8bca06a` and `969ebed` ran by turns on one machine, with twelve writers, three times each. A run of ours had nine events, and one of `969ebed` only three, so its worst says little.

| Median; worst | `969ebed` | `8bca06a` | Its calm | Above calm |
|---|---|---|---|---|
| At 500 a second | 108; 116, 116; 120, 112; 116 | 16; 17, 16; 18, 15; 17 | 2; 4, 2; 3, 2; 2 | + 13; + 13, + 14; + 16, + 13; + 15 |
| At 150,000 a second | 24; 26, 26; 160, 24; 30 | 30; 69, 33; 49, 31; 51 | 10; 20, 9; 10, 9; 12 | **+ 20.2; + 49**, **+ 24; + 39**, **+ 22; + 39** |
| The same, just after it moved | 155; 181, 161; 163, 151; 159 | 30; 46, 32; 44, 34; 42 | 8; 16, 9; 20, 10; 16 | **+ 22**; + 29, **+ 22**; + 24, **+ 24**; + 26 |

The median at peak is about 13 ms of detection, 5 of handover and 12 of backlog. **With a settled sequencer it is still 6 ms worse than that of `969ebed`**, whose pause is no shorter. The worst events have the longer timeouts that a node had earned.
In three of the six runs at peak, one event left a reader 1.1 to 1.9 s behind. That was not traced.

None of these runs, nor 90 calm seconds with twelve writers, had a false failover. But **the twenty calm minutes were not repeated**, and false failovers do happen: two in the shorter runs that led here, one in the test
suite on a busy machine, and [one on capped links](fan-out.md#capped-links-again-on-one-machine). With 60,000 clients a node is now and then taken for lost, and its clients move.

### What the cuts found

The simulator picks a core of nodes that holds every majority, cuts other links at random in one direction or both, and requires service through the core within 10 s. `verify` does the same as `held-cuts`.

- A sequencer that could not reach a loglet with no nodes, and had no append in flight, told every probe that it was coping, while tail checks failed for ever (seed 81 of `TestRandomCutsHeldInPlace`, when it was written). An idle sequencer now answers a probe with a tail check.
- After that 1,500 seeds passed, and then 3 of the next 4,000 failed (931813, 932147, 932811). The sequencer reached a majority of its replicas, but one of those reached nobody else, and so had too few witnesses.
  It handed over to itself every 1.5 s, and the others left it to that. A sequencer now names such replicas in its heartbeats, and they do not count towards its quorum.
- Then 2 of 8,000 failed (943862, 947504), for two faults together. A takeover waited a second for the table of a sequencer that the replicas had lost, but not yet the whole cluster. Meanwhile that sequencer, cut off with its standby,
  recorded a successor on those two nodes, which could not commit and which nobody else could end. A takeover no longer waits for the table, and a sequencer without witnesses starts no handover. The next 8,000 seeds passed.

### Wrong guesses

- I fed each ping's whole round trip to the estimator. With 40 ms between the nodes, that gave a steady node a timeout of 120 ms. Only lateness counts now, and that of a ping only above 50 ms.
- A scenario test paused the sequencer for 9 ms in every 12 from one moment to the next. It passed with a timeout of 16 ms, and with 10 ms the first pause was taken for a freeze. Starvation that builds up is learnt in time. A sudden one costs one failover.
- I expected a false failover to be rare enough on a busy development machine not to matter. At a load average of 130 on 32 cores, one node was wrongly found lost in the first 12 s of a run, before its estimator had learnt. Tests of real processes must allow for a takeover.

## Slow

A saturated sequencer looks the same whether its link is slow or the load is too much for every link. The earlier rule moved the log to find out, and spaced the moves by 8, 32, 128 and 512 s.

| Option | |
|---|---|
| Compare the delays of heartbeats | Under equal links only the sequencer's has a queue, so it would still be blamed |
| Remember the most that each node has carried | An idle node has carried nothing |
| **A load test of 250 ms**: the sequencer's node tries to deliver twice what it does, and if it cannot, another tries twice that | It adds load to an overloaded link for a quarter of a second in every eight. A node that is short of processor time does not try |

I first used that test for lossy links too. In the simulator, a link on which 1% of the frames stall for 200 ms passed it, and the log stayed. So the heartbeats now measure the share of the time for which a node's links stall.
A sequencer above 5% is replaced by a node with less than a quarter of its share.

**Replicas are compared too.** One that fell 40 MiB behind always dropped out. At maximum throughput, with the five nodes and the load on four cores of a busy machine, that is 130 ms, and it caused 6 handovers in 36 s,
four of which moved the sequencer because its own copy was last. Now new batches wait for the last replica while the majority's own batches are queueing, or were within a second. The same run then had none (one run each).
I first released all the waiting batches at once. That burst made the majority queue, which counted as saturation, so a replica ten times slower than the others was waited for without end.

Two cases were left, and have pages of their own: [a sequencer that is slow only to receive](bugs/slow-to-receive.md), and [links so saturated that a write times out](bugs/overload-collapse.md).

## The thresholds for "busy"

`969ebed` had seven, and two of them decided how closely a sequencer was watched or whom a reader blamed. **No verdict on a node depends on a rate now**: heartbeats run whenever any log is in use, and the readers' tree is gone.
Six thresholds remain. The plan was that the sequencer would measure one rate and publish it with the commit point. That was not built, because only two of the six are about a log's rate, and those
need different rates over different times. Each says when a different cost is worth paying, and a wrong answer moves no sequencer.

| Whose load | Above | What follows | Why it is not another's | It fails with the threshold at zero or without limit |
|---|---|---|---|---|
| A log's, over its open segment | 4 MiB/s | The next segment gets recycled files | They help long before a link is full | `TestOnlyALogThatGrowsQuicklyGetsBusySegments` |
| A loglet's, over 30 ms | 16 MiB/s | Batches are relayed | It must follow a burst, and relaying adds a hop that a log of 4 MiB/s should not pay | `TestALightLoadIsNotRelayed`, `TestASilentRelayIsBypassedWithinMilliseconds` |
| One read's | 16 MiB/s, or far behind | It goes by stripes | A read of a quiet log's history is heavy too | `TestAFollowerOfALightLogIsNotToldToReadByStripes` |
| One writer's | 8 MiB/s, or 512 answers a second | It moves to the sequencer's node | 60,000 light writers of a busy log must stay spread | `TestALightWriterStaysWhereItIs`, `TestHeavyWriterMovesToTheSequencer` |
| One writer's | 20 appends in a second or two | It may have several requests out | A writer that is far too light to move still needs that | `TestOnlyAQuietWriterHoldsItsAppendsBehindOneThatIsUnanswered` |
| A node's replicas', of all logs | 8 appends in a tick | Acknowledgements do not wait for a witness's fsync | It was part of [a guarantee](witness-quorum.md). **It has since gone, for [it lost entries](bugs/disk-loses-last-writes.md)** | Now all wait: `TestTwoQuietReplicasThatAreCutOffAcknowledgeNothing`, `TestTwoBusyReplicasThatAreCutOffAcknowledgeNothing` |

Each was set both ways, and a test in its row failed each time. Four of those tests were written for this.

## The second handover

A standby's successor is on the open segment's own nodes, so after a failover one replica is the lost node, and a second handover replaces it 0.2 to 0.6 s later. Putting the standby in the sequencer's place in the successor
would save that. It was not built: a log could then lose its standby and one replica, keep its majority, and be unable to hand over, because nobody could end that successor.

## The earlier designs

These are as they were written. They describe `969ebed` and before.

### How long a silence to wait for

**The problem.** A machine that is lost closes no connection. At peak that cost 130 ms, against 8 for a swap, and all but a few of them were spent in making sure: the standby
waited for 100 ms of silence, and the writers for 120. If the machine also led the metadata store, an election followed, for 230 ms in all.

Those limits suit the worst network that we have run on. But a wrong guess is only a swap, and a node that has answered every ping at once for 20 s is unlikely to be merely slow.

#### What was chosen

- **A busy sequencer gets 40 ms, unless it has been late.** Late is any ping in the last 20 s that took more than a tick. Nobody else is watched that closely: the loss of a
  follower pauses nothing, and a needless failover of a thousand light logs costs half a second.
- **A heavy writer on that node waits 60 ms**, by the same rule. Light writers wait as before, or there would be [a stampede](many-connections.md).
- **The metadata store's lead leaves a busy sequencer** after 5 s, so the worst case is left to those first seconds, and to clusters in which every member is a busy sequencer.
  The member that wants the lead asks for it. A leader that offers it to a member which does not answer takes no writes for a second.

#### Measured

At 150,000 appends/s on one quiet machine, three runs each, by turns. Milliseconds.

| | Before | After |
|---|---|---|
| The sequencer frozen, 7 times: the median worst wait | 132, 131, 131 | 67, 67, 66 |
| The worst of all | 153, 234, 137 | 75, 72, 73 |
| When it also led the store, 3 times: the worst | 233, 229, 215 | 166, 170, 157 |
| Needless handovers in 45 calm seconds, with 12 readers | 0, 0, 0 | 0, 0, 0 |
| At maximum throughput, thousands a second | 757, 800, 763 | 838, 736, 819 |
| Under overload | 756, 722, 760 | 737, 662, 691 |

The last row is lower in each pair and the one above it mostly higher. We take both for the disk, and did not check.

On six [separate machines](runs/separate-machines.md), whose links fall silent for 100 ms and more a few times a minute, at 50,000/s. Each run had 45 calm seconds and four freezes.

| | Runs | The log's pause: median, range | Worst wait: median, range | Needless takeovers |
|---|---|---|---|---|
| Before | 3 | 149, 139-399 | 188, 159-437 | 0, and one replica replaced |
| A writer calls 30 ms late | 2 | 105, 79-159 | 199, 136-218 | 1 |
| **It calls 45 ms late** | 2 | 118, 77-157 | 163, 118-187 | 1 |

**So on an unsteady network the gain is small**, because the rule then keeps the old limits, as it is meant to. At first the writers were so wary that they undid all of what the standby gained.
The two needless takeovers had waits of 230 and 211 ms; calm seconds without one reached 171. In an earlier run at 100,000/s, which was more than some of those links could carry, there were
three in the calm part. The old build was not run at that rate.

#### Not tried

Having a writer ask the standby who the sequencer is, instead of timing it. That would never move a writer needlessly, but adds a poll to every hiccup.

### Slow machines

On [separate machines](runs/separate-machines.md), one could take about 105 MB/s where the log needed 154. As a replica it fell
48 MiB behind and was replaced about every 4 s: its probation lasted 2 s, and it was the emptiest node. Another, of 63 MB/s, was
the sequencer. It stayed so, took 54,000 of 150,000 appends/s, and in 30 s replaced a sound replica 12 times.

#### What counts as evidence

| Sign | Verdict |
|---|---|
| A replica drops out while it answers pings | The replica is slow |
| For 2 s the sequencer's own copy is 4 MiB ahead of the majority: it is *saturated* | The sequencer is slow |
| Three dropouts in 10 s, not all of one node | The sequencer is slow, and the replicas are pardoned |

A full window was the obvious sign, and was not used: it is also what a closed loop, or disks that are all too slow, look like.
There the sequencer's own copy waits with the rest. The third sign is for a link that can feed one replica but not two, which
never chokes because one is enough for a majority. Two seconds is meant to outlast the backlog of a failover.

#### What is done

The records that this section describes have since become [one penalty](#one-penalty), with the same lengths.

An offender is passed over for 8 s, then 32, 128 and 512 s. One offence is forgiven every ten minutes, and all on a restart. It
is still used where no other node is free, since a slow third copy is better than none. Every node learns of a slow sequencer
from the chain; each sequencer finds slow replicas out for itself.

A load that is too much for every link cannot be told from one slow link without trying another. So a log's moves are spaced
by the same growing terms, a node sheds one log in 2 s at most, and none goes to a node that has itself been saturated lately.

`test/sim/slow_test.go` runs each of these scenarios.

#### Measured

One of five machines was capped at 700 Mbit/s, under 120,000 appends/s. One run each.

| It was made | Before | After |
|---|---|---|
| A replica, 45 s | replaced 7 times | twice |
| The sequencer, 20 s | 40,000/s, waits of 16 s, and it stayed | the full rate; worst wait 2.0 s |

The capped sequencer was in fact left after 0.8 s for missing its pings. The new rule showed itself on machines that were slow by
nature: the log left them about 2 s after they became saturated, with pauses of 20–75 ms. The 2.0 s were those of clients that stayed on the capped node as their gateway, too
starved to count as heavy writers. One that is 4 MiB behind now moves too; that was not measured again.

#### Not handled

- A sequencer that is slow only to receive, or short of processor, shows none of these signs.
- Two slow replicas of three look like a slow sequencer, which costs a move.
- Light writers and readers stay on a slow node.
- A replica that drops out is replaced at once, however overloaded the cluster, so an overload still causes a handover every second or two.

#### Short chokes

Under a bursty load a sequencer on a saturated link was saturated for 1.5 to 1.75 s at a time, just short of the limit. Then both of its replicas timed out together, which is one dropout
short of the other limit. So it replaced them and stayed. A scenario found this when an unrelated change gave it other dice. A recent choke of any length now counts as one dropout; the scenario is unchanged.

### One penalty

**Question:** what does the controller remember against a node, and why did it replace nodes that were well?
**Answer:** one backoff that grows with each fault and decays. The needless handovers came from the late end of an old connection, and from one late ping.
**Commits:** "controller: one decaying penalty for each node"; "mesh: a connection from before a cut ends as the peer comes back".

#### The penalty

The controller kept a probation and a count of offences for each node, a list of dropouts and a choke for each log, a second count for each log's moves, and two more times for itself.
Each had its own way of forgetting.

| Option | |
|---|---|
| Add a point for each fault and let the sum decay, as BGP damps routes | The time until a node is tried again grows only with the logarithm of the sum, and settles. A bad replica would cost a handover at that pace for ever |
| Pass the penalty on with the log, so that no log needs its own | A node would be avoided for minutes because of a load that had passed through it |
| **A backoff that quadruples, and whose memory halves every five minutes** | It keeps the lengths that were measured: 8, 32, 128 and 512 s |

A dropout, a slow sequencer and a bad disk all earn the same backoff, and a return earns only its first 2 s. The list of dropouts is gone: a sequencer that finds three nodes
penalised for dropping out blames itself, and pardons them as it gives a log away. That uses up the evidence, which is what now makes logs leave one at a time. The choke belongs to the
node, since the link does. A log that moves has a penalty of the same type, because a load that is too much for every machine is the log's fault.
The simulator's scenario tests of slow machines, bad disks and zones passed unchanged.

Two things remain that look like penalties. A log remembers which nodes have failed to take over its open segment, so that it asks the next. The etcd client puts a member that
did not answer at the end of its list. Neither decides where data goes.

#### Takeovers after a cut

On [separate machines](runs/promises-on-separate-machines.md), three takeovers came about 4 s after a cut had healed. Both sides of a cut close their connections after 1.5 s, but the kernel keeps
retransmitting what was left in them, ever more rarely. So an old connection delivered its last frames and its end seconds after the new one was working. The end of a connection is how a killed process looks.

Five nodes in network namespaces were joined by a bridge, and one was cut off for 4 s, six times.

| | Peers that were well and were reported as lost |
|---|---|
| Before | 48, which is every pair in every cut, about 3.3 s after it healed |
| With an epoch in each hello, which ends older connections | 0 |

No takeover followed there, since with no delay on the links the peer was heard again before the standby had checked its successor. The kernel had no way to add a delay, so the takeover itself was not reproduced.
Closing with a reset was the other option. The old connection would then linger until a keepalive failed, which only moves the false report to 15 s later on a node that had not given up itself.

#### A replica that was dropped in a calm minute

The chain said that it "was lost": it had missed its pings for 100 ms, on a virtual machine with uneven processors. That timeout is right for a sequencer, for which appends wait. Nothing waits for one replica,
so one that has only gone silent now gets the 500 ms that one which lags always had. A killed replica loses its connections, and is still replaced at once. The price is half a second more with two copies after a freeze.

The append of 956 ms in the same run was not caused by that: it came 7 s earlier, in the two seconds after a roll. In those seconds the two small logs on the same nodes and clients had worst latencies of 166 and 90 ms,
so no machine had paused. That points to the main log's own backlog, on a link with little headroom. It was not reproduced.

#### The election that a member starts

The prepared successor made it needless to move the metadata leader away from a sequencer, and that is gone. A member still hands Raft a message of Raft's own to start an election, since etcd has no call for that.
Without it, a commit after the leader was killed took 1,124 ms at the median of five, against 45 ms. Logs on the `etcd` protocol wait for that, and so does every log's second failover. So it stays, and
`TestAMajorityDeposesALeaderThatAnswers` fails if a later etcd ignores the message.
