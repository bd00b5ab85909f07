# The promises, on separate machines

- **Question.** Do the six promises hold, to someone who did not write the code, while real links are cut and machines lose power under load?
- **Answer.** In six rounds no client got a wrong answer. The fourth and fifth found clients that waited for up to half a minute under partial cuts. In the last, after the fixes, no append waited for more than 3.9 s under such cuts. But on machines that are short of processor time, a reader that is far behind may not catch up.
- **Status.** [The sixth round](#the-sixth-round) is the latest check, and that of release 0.1.0. Each is of its own builds, and since the first two, clients [leave a node](../spare-connection.md) in another way.
- **Commits.** Runs A to D are of `1eba3cc`, and E and F of `52781c5`. [The second round](#the-second-round) found failures that these runs could not. The third ran from `46e374d` to `c26daf9`, and led to `72b9d26`. The fourth is of `e60dc87` and `e2cd76a`, the fifth of `785199e`, and the sixth of `8bca06a`.

## What was checked

Someone who had not written the code wrote a recorder on the Go client. It shares nothing with `verify` or `internal/harness/checker`. It keeps every call and its answer, and judges them at the end.
A record that was falsified on purpose failed seven of its checks.

| [Promise](../../docs/guarantees.md) | Check |
|---|---|
| 1. An acknowledged append stays | Every entry is read again 45 s later or at the end, before it is trimmed. It must be at its acknowledged position, byte for byte |
| 2. There is one log | A follower at each node, and every short read, must match that second reading. No entry is there twice, and none that nobody sent |
| 3. A tail check is up to date | Each node is asked about 100 times a second, cut off or not. No tail, end of a read or `WRONG_TAIL` is below what any client knew when the call began |
| 4. No append is lost without a word | Every append is answered, in its writer's order and in real-time order, with a batch's entries adjacent. What was refused or failed its condition is not in the log |
| 5. Faults cost time | All of the above, through the faults below |
| 6. No outage | The worst latency of each second, set against the faults by hand. `status` was polled, and in the 12 s after each fault of run A it was unhealthy or silent at least once |

There were five nodes of 8 cores and a sixth machine for the clients, with default settings and no TLS. **The machines were virtual, with tunnelled links and uneven processors**, and the clients' machine lost 22% of its time to its host.
So the latencies compare faults with each other, and are no benchmark.

Three logs were loaded at once, open loop, with incompressible entries of 1 KiB: a main one at 20,000 a second with 256 MiB segments, a second at 1,000 and a third at 20. Each had eight pipelined writers that could use any node,
five small ones that were tied to one node each, and two that raced with expected tails. Latencies are those of the eight on the main log, from when an append was due. Swaps moved the main log between `quorum` and `striped`, and the others to `etcd` too.

| Run | | Entries | Violations |
|---|---|---|---|
| Calm | 60 s | 1,292,788 | 0 |
| A | 425 s, 30 faults aimed at roles, which swaps put back in between | 9,134,517 | 0 |
| B | 265 s, 20 faults during 2,225 swaps | 5,689,325 | 0 |
| C | 225 s, 8 cuts of 12 s and two restarts while a machine was gone, during 1,832 swaps | 4,834,027 | 0 |
| D | 60 s, calm, with 50,000 a second on the main log | 3,137,767 | 0 |
| E | 150 s, 9 faults during 987 swaps. The last four were losses of power, with disks capped at 1,200 operations a second and 0.2% of packets lost | 3,222,245 | 0 |
| F | As D | 3,137,736 | 0 |

## The worst latency of each fault

Calm, p50 was 21 ms, p99 50 and the worst 173. At 50,000 a second they were 47, 292 and 817 in run D, and 56, 320 and 956 in run F, for reasons that were not established. Below, in milliseconds, run A has one fault of 4 s for each figure. A cut separates nodes from each other, and clients still reach them all. A loss of power drops what was not synced.

| Run A | SIGKILL | SIGSTOP | Cut | One-way cut | Loss of power |
|---|---|---|---|---|---|
| Sequencer | 130 | 131 | 215; 146 if cut from the clients too | 168, 181 | 154 |
| Standby | 165 | 98 | 100 | 114 | 123, during a swap |
| Both | 294 | 289 | 338 | 418 (the standby had just moved) | 200 |
| Metadata leader | 203 | 163 | 82 | 107 | 164 |
| Sequencer and metadata leader | 5,358, see below | | 2,395 | | |
| Sequencer and another replica | | | 5,666 | | |
| All five | 5,401 | 4,780 | 5,963 | | 5,657 |

The metadata leader of the 5,358 was also the sequencer's fellow replica. So there, as in the row below it, the segment's majority was gone, and the log rightly waited for it.

During swaps the roles move several times a second, so these faults hit whichever role the node had.

| Runs B, C and E | SIGKILL | SIGSTOP | Cut | One-way cut | Loss of power |
|---|---|---|---|---|---|
| One node | 116 to 224 | 180 to 222 | 113 to 2,145 | 250 to 2,115 | 127 to 313 |
| Two nodes | 179 | 300, 316 | 4,166, 4,313 | 5,912, until it healed | 262 |
| All five | 5,469 | 4,238 | 5,328 | | 5,812; 5,129 and 5,190 after 3 s off |
| All five, and one stays off | | | | | 5,890; 4,917 after 3 s off |

The two nodes of the one-way cut held the majority of the open segment, so the log rightly waited.

## What was found

- **A node that is cut off from its peers holds its clients for 2 s, or 4 s if they are quiet.** The log itself fails over in about 0.1 s. But the node still tells its clients that it is alive, so they leave only on the stall timeout.
  With two such nodes, a writer on the third log waited 8.5 s and one on the main log 4.3 s. The first such wait ended as its cut healed, and looked like an outage. Run C held the cuts for 12 s, and the latencies stayed the same.
- **Some rolls take two attempts.** In run D, 3 of 11 failed with "the successor has been closed or replaced", after the open segment had been closed. They paused for 33 to 43 ms, and the others for 6 to 15. The chain then says "a handover was left half done".
  Run F had none in 11, which is too few to call it cured. The likely cause, from reading the code only: once the sequencer has ended the standby's successor, the standby at once records a new one, in place of the sequencer's.
- **Takeovers in a calm minute: none**, at 20,000 a second or at 50,000, though run F once replaced a healthy replica as lost, with a pause of 10 ms. In run A there were four that no fault explains. Three came about 4 s after a cut had healed, and one just after two nodes had restarted. They paused the log for 15 to 97 ms. [Two causes have since been removed](../failure-detection.md#one-penalty).

## The repeat, on `d037208`

Promises 1 to 5 held over 11,410,969 entries, 23 faults and 2,840 swaps at 20,000 a second. In a calm minute at 50,000 a second none of 11 rolls failed, and one healthy replica was dropped.

**Promise 6 did not hold as it is worded.** Two nodes were cut off in the middle of a swap, and a log waited for the whole 20 s of the cut, although the open segment in its chain and the metadata store had their majorities.
The two nodes were a majority of the successor, which had apparently begun. Nobody may go on without knowing that, so the wait is safe. But the chain does not show that the log has come to depend on those nodes, and a planned successor
that has not begun also blocks every handover while its nodes are out of reach. This is not fixed.

## What it does not show

Old, empty and damaged disks, fences, named writers, TLS, the archive and loads near the target were not tried. Conditions almost always lost their race, so few successful ones were checked. No fault was aimed at one step of a handover; the simulator does that.

## The second round

This round came after entry times, relaying, the readers' tree and hedging, and was again run by someone who had written none of them.
**No client on separate machines got a wrong answer. But `verify` at high rates and a long sweep of the simulator both found failures, and not all are fixed.**

### The recorder

The recorder now also checks each entry's time, fence and batch bounds, reads since a time and of the last entries, and that a pipeline stops. A named writer gives up on one node and sends its token again through another.
The fence of the main log is raised every few seconds, and on a fourth log would-be leaders race with pipelined conditions. Twelve followers on three more machines compare a digest with the second reading.
A falsified record failed twelve checks, and every follower's digest.

There were seven nodes of 6 cores, virtual and without TLS, and entries of 1 KiB. Relaying and the tree were on: in a calm sample the sequencer sent 39 MB/s to its peers for a log of 33, and each node that held no copy received the log once.
The sequencer moved with nearly every swap, and the three slower logs also swapped to and from `etcd`. The faults were drawn at random from losses of power of one node or of all, SIGKILL, SIGSTOP and SIGTERM, cuts
(one-way, partial, and from the clients), lost and reordered packets, and a clock that was an hour out.

| Commit | Appends/s | Seconds | Faults | Swaps, of all logs | Entries of the main log | Worst latency there | Wrong answers |
|---|---|---|---|---|---|---|---|
| `17f7240` | 32,000 | 260 | 25 | 996 | 8,384,953 | 2.0 s | 0 |
| `17f7240` | 32,000 | 220 | 26 | 1,540 | 7,167,580 | 3.0 s | 0 |
| `29dd59f` | 32,000 | 300 | 32 | 1,201 | 9,857,745 | 2.0 s | 0 |
| `5e5d7c0` | 40,000 | 300 | 40 | 1,699 | 11,531,562 | 7.0 s | 0 |
| `c7c46f1`, with the client of `5e5d7c0` | 32,000 | 170 | 25 | 666 | 5,518,963 | 2.2 s | 0 |

The worst latencies of 2 to 3 s are those of all nodes losing power for a second. Twice the log waited out a cut of 6 s, and both times the open segment's majority was behind it.
Two waits are not explained: 1.6 s with no fault in the first run, and 4.3 s on the idle log during a cut of two nodes in the fourth.

One check failed in every run. Sends that the Go client has joined into one batch all get `FENCED`, where the documents promised `STOPPED` for all but the first. None of them landed, and the comment on `Writer` has been corrected.

### `verify`

Each run had a machine of 8 cores, and all but three of the first row and those of the last had the disk rig. Entries were of 32 bytes unless stated.

| Commit | Appends/s | Passed | Failed |
|---|---|---|---|
| `17f7240` | 40,000 to 150,000 | 8 of 9 | 9219 |
| `29dd59f` | 150,000, half with `--secure` | 9 of 10 | 20118 |
| `29dd59f` | 300,000 | 3 of 5 | 20318, 20320 |
| `29dd59f` | 30,000 of 1 KiB | 0 of 5 | All: the log could not keep up while it was on `etcd` |
| `29dd59f` | 30,000 of 1 KiB, without `etcd` | 5 of 5 | |
| `5e5d7c0` | 150,000 | 6 of 10, with 9219 | 20118, 30017, 31014, 31016 |
| `c7c46f1`, printing a stuck writer's state | 150,000, for 30 or 90 s, mostly with a few kinds of fault | 66 of 68 | 51031, 51044 |

- **9219: no member was ever promoted again.** A client left `retire --wait` while the node was saving its list of members, and every later save waited for that one. This is fixed in `a2b6756`.
- **51044, and probably 20118 at `29dd59f`: a Go writer hung for good.** Its state was that of a stream whose sender has returned after a failed `SendMsg`, while the receiver never hears of a failure. Why the send failed is not known.
- **30017: two logs were down for the whole minute of a fault** in which one of five nodes was cut off and two restarted. Nobody could vouch for one of the two. That is not a listed exception to promise 6.
- **31016, 51031: the `etcd` protocol had no majority for a minute**, with two nodes lost in turn and restarts in between. Whether that is the second listed exception was not established.
- **31014:** a disk was still called slow a minute after healing, and then a deletion never returned.
- **20320:** two nodes reached 1,057 and 1,257 MiB, in a run that was mostly on `etcd`. The promise is 1 GiB.
- **20318, and 20118 at `5e5d7c0`:** the backlog of a log on `etcd` had not drained a minute after the load stopped.

Only the first of these had been fixed when this was written.

### The simulator

| Commit | Seeds | Handovers | Of which cut through appends in flight | Seeds that failed |
|---|---|---|---|---|
| `17f7240` | 65,500 | 1,405,723 | 222,748 | 3 |
| `29dd59f` | 647,500, of which 45,500 with `-restores 1` | 13,943,182 | 2,236,959 | 71 |
| `c08f281` | 124,500 | 2,665,539 | 429,661 | 11 |

A core simulates about 60 handovers a second. The sweep does not count how many of them were under a fault. No seed lost, moved or repeated an acknowledged entry by the history's checks. The 71 were:

| Seeds | Failure | For example | Cause |
|---|---|---|---|
| 24 | A restored log cannot be read or go on after `accept-loss` | 11405699, 13002271 | Nodes overwrote each other's rebuilds for ever, and a lost batch without entries was not given up. 22 pass at `c08f281`, and 13100966 (`-restores 1`) and 13216527 do not |
| 9 | A read since a time yields older entries | 11203109 | In both that were traced, the time was looked up in the segment that stands in for a restored log. `d3e064d` addresses it, and has not been swept |
| 15 | No service under a lasting fault | 12301602, 13003038 | Seven were read, and all look like faults of the check: it ignores the successor's majority, a full deduplication table, a damaged disk, or an operator's case |
| 3 | Not linearizable | 14004199 | All follow an accepted loss. In the one that was read, a `FENCED` answer revealed an append that was then given up |
| 4 | A restore forgets a log, or a rebuild moves an end or a trim point | 11410390, 13412798, 15413776 | Not traced |
| 1 | A panic | 14312013 | In the simulator's own auditor |
| 15 | Others | 11601833, 12516411, 14102901 (`-restores 1`), 15301041 | In 15301041, followers that had waited for one another's failed read each tried the copy that had moved. A reader now looks the segment up after that wait. The rest are not explained |

## The third round

This round came after the spare connection, stripes and the pacing of admission. Someone who had written none of the code wrote a new recorder on the public Go client, and then made the one fix below.
**No client got a wrong answer, and no log stopped while its majorities lived. Followers could fall minutes behind on busy machines, which is only partly fixed.**

### What was checked

One process loaded four logs at once, and timed every call by one clock. Each log swapped among `quorum`, `striped` and `etcd`, usually about once a second and mostly to other nodes, and rolled at 64 MiB.

- Four heavy pipelined writers sent entries of 1 KiB to the main log, open loop. A *burst* offered 128,000 a second more for 5 s, and had the light clients send twelve times as often.
- Thousands of light clients, each with its own connections and one in seven by gRPC, sent to three logs about every 2 s. A third of them had deadlines of 20 ms to 5 s, checked the tail, read their own writes and sometimes reconnected. One log's deduplication window was 5 s, so that writers expired.
- Named writers sent each token again through other nodes. On the fourth log three would-be leaders raced with fences and pipelined expected tails.
- Each log had followers by both transports, one that slept for up to 20 s at a time, tail checks at every node, and reads of ranges, of the last entries and since a time. The main log's rate was enough for stripes in the runs at 17,000 a second or more.

| Promise | Check |
|---|---|
| 1 | Every entry is read again at the end or, on the main log, 12 to 60 s or more later and before it is trimmed. It must be at its acknowledged position, byte for byte |
| 2 | All that any reader got matches that reading, with its time, fence and batch bounds. Nothing is there twice, or that nobody sent. Time never falls. A token that is sent again gets the same position |
| 3 | No tail, `WRONG_TAIL`, end of a read of the last entries or new position is below what any client knew when the call began. No tail is inside a batch, or covers one that had not been sent. Reads finish |
| 4 | Every append is answered once, whole and in its writer's order. What was refused, stopped or failed a condition is not in the log, and a pipeline has no holes. Expected tails and fences hold, and none fails without cause |
| 5 | All of the above, through the faults. No node ends by itself |
| 6 | The worst wait after each fault, for each kind of caller. Where a log waited out a long fault of two nodes, its chain was read by hand |

A record was falsified in sixteen ways, and each failed the check that it was aimed at.

### The runs

There were always five nodes. On one machine they shared eight cores with the clients, and often with other work, and each had a network namespace behind a router that dropped packets.
The faults were SIGKILL, SIGSTOP and SIGTERM; cuts that were whole, one-way, partial or only from the clients; pairs of these; and killing, freezing or separating all five, or freezing the clients. Most were aimed at the main log's sequencer or the metadata leader.
The separate machines were virtual, with 2 cores each and tunnelled links, and without TLS. They also lost power, singly and all together, and had packets lost, delayed and reordered.
The worst latency is that of any pipelined writer, and includes the time for which all the nodes were away.

| Commit | Where | Heavy appends/s; light clients | Seconds | Faults | Swaps | Entries | Worst latency, s |
|---|---|---|---|---|---|---|---|
| `46e374d` | One machine | 8,000; 2,000 | 190 | 17 | 630 | 1,872,197 | 8.2 |
| `46e374d` | One, five replicas | 6,000; 2,000 | 200 | 10 of two nodes or more | 1,384 | 1,597,832 | 2.3 |
| `46e374d` | One, TLS and tokens, bursts | 6,000; 3,000 | 170 | 15 | 461 | 3,080,941 | 24.5 |
| `ad41efc` | One, TLS and tokens | 6,000; 3,000 | 130 | 6 of all nodes | 347 | 1,109,195 | 10.3 |
| `63c84f2` | One, five replicas | 3,000; 2,000 | 240 | 7 of 24 s or more | 977 | 1,220,079 | 2.5 |
| `63c84f2` | One | 6,000; 3,000 | 200 | 93, about 2 s apart | 2,224 | 1,741,656 | 4.2 |
| `9e59075` | One, bursts | 20,000; 5,000 | 200 | 8 of 12 s | 692 | 7,674,938 | 12.6 |
| `9e59075` | One | 8,000; 3,000 | 100 | 12 restarts by SIGTERM | 233 | 1,085,877 | 0.09 |
| `9e59075` | Separate | 8,000; 2,000 | 235 | 15 | 659 | 2,297,589 | 6.9 |
| `72b9d26`'s change on `318e597` | Separate | 8,000; 2,000 | 200 | 28 | 612 | 1,949,301 | 4.3 |
| `72b9d26` | Separate, five replicas, bursts | 4,000; 3,000 | 200 | 7 | 443 | 1,820,546 | 9.6 |
| `72b9d26` | One, TLS and tokens, bursts | 17,000; 4,000 | 200 | 16 | 573 | 5,639,544 | 13.0 |
| `72b9d26` | One, five replicas | 8,000; 4,000 | 220 | 26 | 1,106 | 2,479,018 | 7.5 |
| `c26daf9` | One, bursts | 17,000; 5,000 | 160 | 11 | 496 | 5,302,124 | 8.4 |
| `c26daf9` | Separate, one burst | 6,000; 3,000 | 120 | 7 | 327 | 1,238,858 | 6.7 |

On the separate machines the loss of one machine's power cost the heavy writers 0.2 to 1.3 s, and the light clients up to 1.9. Losing all five for a second or less cost 3.0 to 4.5 s at the worst, without a burst.
A node that only the clients could not reach cost them 2.1 to 3.4 s, and once 5.0. The 24.5 s spans a kill of all five, a freeze of all five and a cut of two, with bursts, on cores that were heavily oversubscribed.
Four times a log of three replicas waited out a fault of two nodes that lasted 6 s, and each time those were two of its open segment's three.

### What was found

- **Followers starved on machines that were short of processor time**, since `bd67dbe`. They fell 14 s behind in a calm half minute, and 186 s behind in a run with faults. With `72b9d26` the worst was 0.4 s when calm and 4.5 s with faults. [The fan-out page](../fan-out.md#on-machines-that-are-short-of-processor-time) has the cause and the runs.
- **Not fixed: a follower that is more than 64 MiB behind on such machines** is a reader of history, and may get less than the log's rate. After bursts had put them behind, followers got 700 to 5,000 entries a second, and one lagged by 131 s. At `c26daf9` one burst left a lag of 25 s. All caught up once the load had stopped.
- **One check failed, once.** A pipelined writer got `UNKNOWN` without being closed. Its log had been out of reach for longer than the window of 5 s, the batch before was `EXPIRED`, and this one had been sent too.
  That is the truthful answer, and neither had landed. But the documents promised `STOPPED`, and [the API's page](../../docs/api.md#pipelines) now has the exception.

The recorder had one fault of its own: in a calm run without light clients, it called the followers of an empty log stuck.

### What it does not show

Old, empty and damaged disks, wrong clocks, the archive, restores, the Python and HTTP clients, and loads near the target were not tried. An entry of the main log had to survive only until it was trimmed.
A planned successor's nodes were not cut off on purpose, and `status` was checked only for being healthy at the end.

## The fourth round

This round and the next two used the third round's recorder, and each was run by someone who had written none of the code. **No client got a wrong answer, but promise 6 did not hold under some partial cuts.**

The recorder now also checks cursors: no trim passes an acknowledged one, the limits of 1,000 and 1,024 hold, and refusals and listings are truthful. It sends batches of up to 1 MB, looks up single entries, and makes more kinds of partial cut.
In a *ring*, each of the five nodes reaches only two others. All 26 falsifications of a record were caught. One check was loosened, to allow `UNKNOWN` behind `EXPIRED` as [the API's page](../../docs/api.md#pipelines) does.
In the tables below, the worst append includes any time for which a log had no majority.

| Commit | Where | Run | Seconds | Faults | Swaps | Entries | Worst append, s |
|---|---|---|---|---|---|---|---|
| `e60dc87` | Separate | Mixed | 235 | 18 | 652 | 2,881,048 | 7.0 |
| `e60dc87` | Separate | Partial cuts of 14 s, with rolls | 215 | 12 | 0 | 2,639,692 | 2.5 |
| `e60dc87` | Separate | Losses of power, capped disks, bursts | 190 | 11 | 291 | 4,167,799 | 4.8 |
| `e60dc87` | Separate | With five replicas | 170 | 32 | 747 | 1,774,340 | 3.4 |
| `e2cd76a` | Separate | Mixed | 130 | 9 | 355 | 1,567,651 | 3.4 |
| `e60dc87` | One machine | Partial cuts | 225 | 12 | 0 | 3,337,387 | 2.3 |
| `e60dc87` | One | Mixed | 200 | 38 | 722 | 3,002,449 | 4.1 |
| `e60dc87` | One | Bursts | 170 | 14 | 599 | 5,724,249 | 3.7 |
| `e2cd76a` | One | Rings | 205 | 8 | 646 | 2,560,622 | 20.8 |

- No check failed in 623,854 calls on cursors and 248,365 lookups. Handovers did not go round in circles under partial cuts.
- **With three links cut and four logs, no node called itself serving, and a few clients waited out the whole cut of 30 s.** That happened at `c26daf9` too. It is fixed in `785199e`.
- `status` at such a node pointed to `accept-loss`. That is fixed in `cd3b561`.
- **Not fixed:** followers still lagged by up to 129 s after bursts on separate machines.

## The fifth round

This is of `785199e`. No client got a wrong answer. With the same three links cut, the worst wait in four runs was 1.0 s.

| Where | Run | Seconds | Faults | Swaps | Entries | Worst append, s |
|---|---|---|---|---|---|---|
| One machine | Rings | 85 | 3 | 200 | 1,176,439 | 6.8 |
| One, TLS | Mixed | 170 | 21 | 546 | 2,153,067 | 13.7, which spans a split of all five and the next fault |
| Separate | Mixed, with losses of power | 175 | 13 | 469 | 2,267,305 | 3.9 |
| Separate | Partial cuts and rings | 175 | 6 | 0 | 2,238,746 | 5.3 |
| One | Rings | 115 | 3 | 0 | 1,442,765 | 12.1 |
| One | Rings, seed 105 | 145 | 3 | 0 | 1,341,506 | 10.1 |
| One | Rings, seed 106 | 145 | 3 | 0 | 1,385,497 | 17.8 |

- **In a ring, quiet writers that renewed their epoch by a tail check waited for up to 17.8 s**, while their log served others. That is fixed in `8bca06a`.
- **Not fixed:** a client that uses four logs goes back and forth when no node reaches them all. 2% of its appends took 0.9 to 2.7 s. The number of connections did not keep growing.
- **Not fixed:** when appends wait at a node that is cut from the sequencer, `status` says that the log "does not serve" and "cannot keep up", although it serves elsewhere.

## The sixth round

This is of `8bca06a`. **No client got a wrong answer, and in twelve rings no append waited for more than 3.9 s, nor any tail check of a client that could move for more than 3.1.** Quiet writers still waited about 3 s in nearly every ring.
The heavy writers sent 3,000 or 4,000 entries a second, beside 2,000 light clients. All the machines were virtual: one of 8 cores, or five of 2 cores and one of 4 for the clients.

| Where | Run | Seconds | Faults | Swaps | Entries | Worst append, s |
|---|---|---|---|---|---|---|
| One machine | Rings of 40 s, seed 106 | 145 | 3 | 0 | 1,365,092 | 3.8 |
| One | Rings of 40 s, seed 105 | 145 | 3 | 0 | 1,394,493 | 3.1 |
| One | Rings of 40 s, seed 104 | 145 | 3 | 280 | 1,497,087 | 3.4 |
| One | Mixed | 170 | 18 | 516 | 1,848,828 | 8.1, from a split of all five for 5 s |
| Separate | Three rings of 25 s, and other partial cuts | 175 | 6 | 0 | 1,855,326 | 3.2 |
| Separate | Mixed, with losses of power; one node was not started again | 175 | 13 | 459 | 1,893,747 | 6.8, when all five lost power and four returned |
| Separate | The same faults, with every node started again | 175 | 13 | 481 | 1,943,652 | 3.7 |

**One check failed, through a fault of the test.** After the last loss of power, the script that starts a node returned without starting one, probably because it still saw the killed process. So three followers that were tied to that node never finished.
Started by hand, the node rejoined and gave the same entries as another node for all that they had missed. The script was changed to wait for the old process and to fail if it starts none, and the run was repeated with the same checks.

Once the main log waited out a cut of two nodes for 5 s. By the nodes' logs, its tail could not be decided without those two.

A seed fixes the order of the faults, but they are aimed at whichever nodes lead. So these rings are not link for link those of the fifth round, which also ran on another machine.
TLS, bursts and five replicas were not tried again, nor were the three findings above that are not fixed. What [the third round](#the-third-round) left untried was not tried here either.
