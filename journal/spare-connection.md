# Leaving a bad node

- **Question.** How can a node's 7,000 clients leave it in a moment, without all 60,000 reconnecting whenever the cluster is slow?
- **Answer.** Each keeps an idle spare connection to a second node, which tells it when the cluster has lost the first. Until then waiting is free, and promoting the spare is the only way to move.
- **Status.** It stands, and replaced [hedging](#before-hedging), which had replaced a timeout. A pause no longer causes a storm of connections, but the target for a lost node is **missed**.
- **Commits.** The spare is `e702cb7`. Asking over it is `cc92fa4`, which `a690daa` removed. Hedging is `afd1025`, `3fe00f0` and `f9b5e5b`.

## The problem

A client had six ways to move, each made for one target: a hedge, a timeout, a node's advice, the standby's call, a probe and a move to the sequencer. When every node was frozen for five seconds,
each of 3,000 clients opened 26 to 30 connections, and each of 60,000 opened 57. The storm outlasted its cause: that run never recovered. And a lost node still cost 420 ms, the time that its clients took to reconnect.

A timeout cannot tell a dead node from a busy cluster. The other nodes can, within milliseconds, but they need a connection that exists already to say so.

## Options

| Option | Result |
|---|---|
| Reconnect after a short timeout | With a bare echo server this collapsed, in four runs of four with TLS |
| Wait for the connection to close | A killed process's sockets took 130 to 240 ms to close, and a frozen one's never do |
| Move to a spare after a short timeout | 25 to 34 ms with the echo server, which was never overloaded. On a slow cluster it would send everything twice. Not built |
| Ask the spare after a silence (`cc92fa4`) | A frozen node cost 1,132 to 1,589 ms with 60,000 clients. Every slow append costs a timer and perhaps a question, so the questions came just when the nodes were busiest, and raised the calm latency too |
| **Be told by the spare** (`e702cb7`) | 280 to 753 ms in the same runs. A node writes once to each spare that watches the lost node, and nothing else is spent |

I had expected asking to win, since only the clients that are waiting would move at once. Telling wakes all of them, but one that has nothing in flight only swaps two pointers.

The cluster cannot know of a node that only one client has lost. For that a node sends a keepalive each second while it owes an answer, and after 1.5 s of silence the client asks its spare once.
[The router](../client/router.go) is one state machine for all of this, and is tested in virtual time with 2,000 clients. The Python client has the same states.

## What went wrong on the way

- **The search for a third node filled the accept queues.** In a blackout the spare is silent too, so every client looked further, and all those connections were waiting when the nodes woke. In a large fleet the search now starts at a random time within six seconds.
- **Clients took a node's last file descriptor**, and its disk then counted as failed. A node now keeps a twentieth of its limit, and refuses spares first. My first threshold refused them at four fifths. After two faults in a row many clients then had none, and a freeze cost 2.0 to 3.3 s.
- **A node took its own pause for its peers' silence.** As the cluster woke, three timers fired before the replies that were waiting in the sockets, and a needless handover held everyone up for 0.8 s.
- **Attempts at the silent node alternated with the search.** A client has one attempt under way at a time, and each is longer than the last. With two nodes frozen and no spare, the independent check saw waits of 10 to 15 s.
  Holding those attempts back during a search made a fourth connection in a blackout, until an attempt's timeout also counted its wait for the one before.
- A search could come round to the client's own node, and leave the spare there, where it is of no use.

## What it costs

A client has two connections, so a node has twice the open files. A client that has lost both its nodes at once waits for 2.5 s or more, and up to six more in a large fleet.
[Many connections](many-connections.md#the-headline-benchmark) has what a lost node costs at full size, and why.

## Before: hedging

The client before this one kept its streams open, asked another node for a health check, and moved only if that node answered first. The rest of this page is of that client, which `969ebed` has.

The first client left a node after 120 ms of silence, and [60,000 of them collapsed the cluster](many-connections.md). So quiet writers and readers were given a second or more, which each then paid when its node was really gone.
A caller with a shorter deadline never reached that timeout, and never left. A node that was cut off from its peers went on sending heartbeats, and held its clients for 2 to 4 s, and for twice that if the next node was cut off too.

A timeout cannot tell a node that is gone from a cluster that is busy. A race can: if another node completes a connection and answers while this one still says nothing, the trouble is this node's.

### Its choices

**The hedge is a health check, not a second copy of the appends.** The plan was to send all that is unanswered to a second node while the first stream stays open. That needs two streams on one queue, and a rule for errors that
arrive on one while the other is out. Racing only the connection costs one more round trip, and a writer still has one stream at a time. What it had sent to the old node stays counted as an attempt of unknown
outcome, so no later error means "not in the log", and the writer keeps its identity. A needless hedge costs the cluster a connection, and no duplicate appends. The other form was not built.

**Silence is lateness.** The node owes a heartbeat by a known time, and the client hedges when that is late by more than a margin. The margin comes from the estimator that the nodes use, with a floor of 40 ms. It replaced the
client's own moving average, and its separate timeouts for readers and for quiet writers.

**Heartbeats come early and then back off.** A quiet writer used to hear every 240 ms, and a follower every 250, so no timeout could be shorter. They now hear after 60 and 20 ms, and then at doubling intervals. A pause of one second costs a quiet writer
five heartbeats where it cost four. A follower of an idle log is back at 250 ms after four, and so notices a silent node only after 290 ms, unless another call of its client does first.

**Three things stop a stampede.** In a cluster that is slow everywhere the first node usually answers first, and nobody moves. That late answer triples the margin, so the same stall causes no hedge the next time. And a hedge takes 30 of the
client's 100 retry tokens, so a client that finds every node bad makes one in three seconds. A client that has no tokens falls back on a timeout of 1 to 1.5 s.

**Silence is counted for the node, not the call.** A call that is given up leaves its wait on the connection, and the next call goes on from there. A probe in the background would have cost a connection for each call that is given up.

**A node that is cut off gives advice, and refuses nothing.** From the inside, a cut looks the same as the death of the other nodes, and a log whose two live replicas are on this side still works. So the node names the others in
its heartbeats and goes on holding the appends, and the client moves only if one of them says that it is serving. The node speaks when it has lost the log's sequencer and either half of the cluster, or others still hear that sequencer 200 ms later.
Speaking as soon as the sequencer is lost would make every slow failover a stampede.

**Nodes say which nodes are up.** A stream's first response has the list, and so does the next one after it changes. The client tries the others last. It also no longer forgets a failure after 5 s: it tries the nodes that have never failed first.

### What that work found

- A heavy writer did not listen to a standby that it had seen fail in the last 5 s, and never listened again after that call had failed once. A sequencer that is back from a failure is often the next standby, so repeated failovers could fall back on the writer's timeout.
- At first the advice came once. A client whose health checks timed out on a busy machine then waited 4.3 s for the old stall timeout. Every heartbeat now repeats it.
- At first a late tail check raised the margin. But a tail check also waits out a pause of the log, and on a busy machine three lost followers in a row took a tail check's hedge from 220 to 700 ms. Only heartbeats, answers on streams and health checks count now.
- `verify` had no fault in which only clients lose a node. It has `cut-clients` now, and `strand`, which requires the advice. The first form of that check followed the log and accepted a failed read as advice, so it missed the planted bug.
- `verify` is unlikely to notice a hedge that forgets its first attempt, since that takes a hedge and an expiry at once. A test in virtual time does.

### Its measurements

Five nodes and the load shared one 32-core machine. There were three runs of a build soon after `3fe00f0`, and every run is listed. The host was contended in the second and third. A figure is the worst latency of an event in
milliseconds. The build before this work was not run beside it.

| Case | The median event | The worst | Aim |
|---|---|---|---|
| `readers-frozen`, 4 times at 150,000/s with 12 readers: their lag | 72, 77, 75 | 73, 80, 75 | 100 |
| Tail checks | 66, 68, 66 | 67, 69, 97 | 100 |
| `readers-unreachable`, likewise: lag | 73, 70, 74 | 94, **119**, 99 | 100 |
| Tail checks | 66, 88, 69 | 86, **110**, 91 | 100 |
| `quiet-clients`: a fifth of 60,000 on a frozen node, at 60,000/s, once a run | | 125, **321**, 125 | 150 |
| `isolated`, 3 times under 200 quiet writers: appends | 472, 499, 429 | 491, 506, 432 | |
| Tail checks | 63, 64, 66 | 64, 68, 88 | |
| `sequencer-killed`, 5 times, with one heavy writer on that node | 23, **28**, **27** | **30**, **70**, **30** | calm and 20 |
| Calm | 5.3, 7.2, 6.7 | 7.2, 17, 8.6 | |
| `sequencer-frozen`, likewise | 23, **36**, **34** | 24, **83**, **58** | calm and 20 |
| Calm | 5.1, 6.7, 7.0 | 6.9, 42, 8.8 | |

There was no false failover in any of them.

**Where a failover's 23 ms go,** in the first run: the standby's own pause was 16 ms, of which ending the segment, replaying and committing the begin took 3.5, and so noticing about 12. Telling the writer, its sending
the backlog again and the answers took the other 6, which is one more than a calm append. A kill is no quicker than a freeze. So what is left to gain is in noticing, and not in the client.

**A node that is cut off takes nearly half a second to say so.** It needs one timeout to lose the sequencer and another to lose the rest, and a quiet writer's third heartbeat then comes at 420 ms.
Sending the advice as soon as it changes would save up to 250 ms, but needs a list of the waiting streams. It was not built.
