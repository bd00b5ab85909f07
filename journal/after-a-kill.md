# What follows a kill under 60,000 clients

- **Question.** A killed sequencer paused the log for 80 to 180 ms, but the worst append took 500 to 1,000, and the readers fell over 2 s behind. Where did the rest go?
- **Answer.** Much of it into two remedies that fed on the backlog: readers that yielded to it, and clients that took a slow answer for a frozen node.
- **Status.** Both are mended. The targets of 200 ms for a kill and 350 for a freeze after it are **missed**.

## The trace

A temporary patch noted each step of every process. For each tenth of a second it also had the stages of the appends, the cores used, the dials and the readers' requests.
These are three kills of `ce09cfc3` at full size, in ms from the signal. The host of the first withheld about a core.

| | Own cores | Shared cores | Own cores, data in memory |
|---|--:|--:|--:|
| The verdict | 106 | 39 | 72 |
| The segment has ended | 154 | 54 | 111 |
| The begin has committed | 179 | 82 | 133 |
| The worst append of the pause's own backlog | 464 | 239 | 502 |
| That backlog is gone | 900 | 300 | 700 |
| The worst append while spares are made and the node returns | 909 | 277 | 1,419 |

| What it showed | Cause | Change |
|---|---|---|
| The readers' lag grew by 100 ms in each tenth of a second for as long as they yielded, which was up to a second. They then asked for stripes of history, which the replicas read from disk | Any append of 60 ms counted as a pause | Only one of a second does |
| From a second after the kill, 2,000 handshakes a second became 4,000 to 7,600, and latency climbed for seconds | A handshake slows the answers, and a slow answer brought a spare forward | A writer probes its node first |
| Within 60 ms of a node's return, all twelve readers dealt it slots, found it late, and dealt again | It was advised as soon as it answered a ping | It is left out for as long as it was away, up to 2 s |
| After a power cut, load processes ran seconds late, and their clients took the nodes for silent | A timer fires before the response is read | A late timer earns the node more time. Its gain was not measured |

## Probes

| Option | Verdict |
|---|---|
| Earlier keepalives on every stream | They would add a packet to each append of a backlog. Not built |
| Earlier keepalives for clients that say they have no spare | A frozen node is noticed only at the next, so they must repeat. Not built |
| **A request without batches, which the node responds to at once** | Chosen. It needs no new field, and a node of 0.2.1 ignores it. Only a client that was about to dial sends one |

Go and Python probe. Rust and Java do not yet. A node whose own cores are full answers probes late too, so turns are still taken early there.

The first version let a writer take its turn while other clients had no connection at all, and a power cut then had 4,000 early turns a second. It also let a probe's quick response hide how slow the node had been, which Python's tests found.

## The gain

On twelve cores with 21,000 TLS clients, five nodes and data in memory, one run after another and not by turns. The first two changes were not run apart.

| The worst, in ms | Before | With the first two changes |
|---|---|---|
| Kill | 1,828, 2,338 | 670, 172, 315 |
| The readers' lag in it | 2,566, 3,357 | 937, 182, 329 |
| A freeze just after | 558, over 1,184 | 230, 227 |

At full size with own cores, one build ran by turns with the first three changes off and on. One more run with them off was cut off after 95 s. The host withheld most of a core in it, and in the first run with them on.
**The runs differ too much to show a gain**, though the one quiet run with them on is the only one whose readers stayed near the appends throughout.

| The worst, in ms | Off | On |
|---|---|---|
| Calm p99 | 96, 36 | 69, 42 |
| Swap | 140, 149 | 486, 104 |
| Kill; the readers' lag | 7,318; 7,391, and 465; 1,419 | 1,382; 3,053, and 509; 547 |
| A freeze just after; the readers' lag | 732; 1,632, and 2,942; 2,956 | 9,124; 9,175, and 415; 430 |

One run of each kind replaced a replica as slow, which nobody had asked for.

## What failed

| Trial | Result |
|---|---|
| A vote after twice the longest recent delay and not three times, with a memory of 3 s | Verdicts came after 23 to 37 ms in three faults of four at full size. But on a busy host each of two runs had a false one, which moved 5,000 clients or more |
| Twice the spread for new spares, tried with that | A freeze just after the kill cost 1,422 and 1,870 ms, since most clients still had no spare |

## What is left

- **Detection is half of the pause.** A node is given three times its longest recent delay, and on a full machine delays of 20 to 45 ms come every few seconds.
- **The worst append takes about twice the pause.** An idle writer's append, or one from the lost node, joins the backlog at its end. Serving the oldest first would need a second lane through the gateway and the sequencer. By the traces it would save 30 to 100 ms. Not built.
- **The second handover**, which replaces the lost replica, comes 200 to 600 ms later, often within the backlog. Putting it off was not tried.
- **The spares' handshakes take 2.5 cores for 7 s.** Those of a restarted node's former clients are full ones, since its new ticket keys replace those that it had lent.
- **A freeze that lasts for seconds** came twice more, at 9 and 17 s, on busy hosts. In the second, which was traced, the log was already seconds behind when the node froze, and the failover took 156 ms. Commits then slowed to nothing while the replicas' syncs grew long.
  That fits a disk that is slow on blocks which it has never written, since nothing is trimmed while the readers lag. It was not proved.
- **A blackout and a power cut** ran at full size only on a host that withheld four cores or more, and neither drained. In the power cut the load processes were the limit: 60,000 clients dialled 10,000 to 20,000 times a second for half a minute.
  With 21,000 clients on twelve cores, one run each, a blackout drained in 3.3 s and the readers were level 7.9 s later, and a power cut's worst append took 15.6 s.
