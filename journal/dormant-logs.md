# Dormant logs

- **Question.** How can an idle log cost no timer, table or open file, and give up no promise? And how can thousands of handovers cost less than thousands of times one?
- **Answer.** The sequencer stays where it is, as a stub, and spills its table to a file that nothing depends on. Handovers keep their steps, and travel in convoys.
- **Status.** **Designed and modelled, and not built.** No figure here is a gain of this design. The models are [dormant.pml](../spec/dormant.pml) and [convoy.pml](../spec/convoy.pml).

## What an idle log costs today

These come from `bin/manylogs` with 3,000 and 10,000 logs of one writer each, on five nodes that shared four cores of a very busy machine, after [logs learned to rest](many-logs.md#resting-logs). Each is one run, and the cost of one log is the slope between the two.

| For each idle log | Cost | Of which |
|---|---|---|
| Processor, on each node | About 5 µs a second: 2.6% of a core with 3,000 logs, and 6.1% with 10,000 | The reviews in turn, the gateways' samples of load and the balancer's measure, at 6 to 8% each. The standbys' polls were 3% |
| Live heap, on each node | About 18 KB: 66 MB and 194 MB | The chain, and the log's state in the controller and the repairer, which every node has: at least 21%. Pooled buffers: 10%. Sequencers, appenders and nearly empty tables: at least 8% |
| Timers and calls, from the code | The standby's long poll, with a timer at each end, every 10 s. The same for each node that follows the log. A run each second if it has a retention policy | |
| Files, from the code | Three, which stay open until a node has 2,048 | |
| One lost node of five | 0.8 handovers. With 3,000 logs all had served after 3.3 s. With 10,000, only 5,969 had after two minutes | |

**So the handovers matter most, and convoys should be built first.** Dormancy saves little memory for a log with one writer, which was a wrong guess at the outset. It pays for logs with many writers or followers.
The state that every node keeps of every log is the next limit, and this design leaves that as it is.

## The design

Going dormant writes nothing to the log, the chain or a replica, and it changes nobody's right to append. So a restore, a repair and an older release see an open segment
whose writers are quiet, and the proofs of [the handover](../docs/handover.md) stand. Every new message is only a hint about when to ask.

### The sequencer

    Open ──Sleep──> Dormant ──Wake──> Waking ──Loaded──> Open          any of them ──Close──> Closed

| State | Has the table | An append | A tail check | A request to close or drain |
|---|---|---|---|---|
| Open | Yes | Is decided | A round | As today |
| Dormant | No | Is queued, and wakes the log | A round, answered from the stub. It wakes nothing | Closes at the stub's commit point |
| Waking | Is loading it | Is queued | Likewise | Likewise. The load is thrown away |

**Sleep** needs all of these: the log has left `Logs.Awake`; the queue and the flights are empty; the checkpoint is whole and no encoder runs; every replica has
acknowledged the commit point or been given up; no swap is pending and the segment is not full; the cluster is at version 2. The table is encoded first, and is dropped
only if all of that still holds afterwards. A log with a large table should wait longer, by about a second for each 100 KB, so that a writer every minute does not pay for a load each time.

**The stub** is the `Sequencer` itself, without its `dedupState`, draft and scratch. It keeps the state, the commit point, `next`, `committed` (the fence, the generation and the epoch), `lastTick`,
the table's limits, the gateways' stream numbers, and the loglet's appender, whose offsets and dropouts no later `Open` could recover.

**The spill** is one file for each incarnation, appended to without a sync, and emptied at each start. A record has a checksum, the log's ID, the `ReadPosition` of the table, and the table's checkpoint.
The stub has the record's offset. The file is written again when half of it is dead. If the write fails, the log stays Open. A checkpoint of under 256 bytes stays in the stub instead, so that most wakes read no disk.

**Wake** reads the spill away from the loop. If the record fails its checksum or is of another place, the table is replayed from the last checkpoint up to the commit point.
That needs `dedupState.catchUp` to take a place in the open segment, where today it stops at the last sealed one. If the replay fails too, the sequencer fails, and a handover follows as after any fault.

A dormant table still counts in `tableCount`, by the size in its stub. Otherwise the tables could grow past the node's memory while they take turns, and then all wake at once.

### The standby, the replicas and the followers

- **The standby** is told `Dormant` in a delta that has brought it to the commit point. It spills its own table and stops its long poll. Its successor stays in the chain, so it can still take over without the store.
- **A replica** keeps its `copyState`. Its file is closed, and its index dropped, when the copy has been unused for as long. The store already does that beyond `OpenFiles`, so only the trigger is new.
- **A follower's node** is told `Dormant` in place of a long poll's end. It *parks* the log, with no call out and no timer.

Standbys and parked nodes hear of a wake in the same way. Each node numbers its *notices*: one for each log that it wakes, and one for each successor that it begins.
It sends each notice to all nodes at once, and every heartbeat carries the latest number. A listener that finds a gap asks for the notices since its own number.
If the node no longer has those, or is another incarnation, the listener asks again about every log that is parked on that node, at the pace of `Log.Pace`.
Only a listener's own question carries entries, so the first append's followers get it one round trip later than today.

### After a fault

| Who has a use for the log | When it hands over |
|---|---|
| An append, a tail check or a read of the open segment | At once, in the line `awaited`. The gateway's call to the successor already tells the standby that callers wait |
| A parked follower | Its node stops parking when the sequencer is lost, and then counts as a caller, but in the line `pressing` |
| A drain, a retirement, a swap or retention's roll | As today |
| Nobody | In the line `routine`, in convoys |

The background must not be lazier than that. The repairer looks only at sealed segments, so an open one that has lost a replica has two copies until its log hands over.
`status` goes on counting it as under-replicated. It should report a dormant log whose sequencer is lost as waiting, and as stopped only if its standby cannot reach a majority of the replicas.

Retention by age needs a deadline and no beat. `Repairer.trim` runs each second for a log with a policy. For a dormant log it instead computes when the oldest sealed segment
expires or the open one is due to roll, and puts that in one heap for the node. A change of the chain or of a cursor brings it forward.

### The invariants

Each has a mistake in [checks.txt](../spec/checks.txt) or [long.txt](../spec/long.txt) that breaks a promise without it.

| Invariant | Mistake | What falls |
|---|---|---|
| A log sleeps only with nothing in flight | `SLEEPS_IN_FLIGHT` | The table lacks a batch that then commits, and its retry lands twice |
| A spill is used only at the very place that it names | `ANY_SPILL` | An earlier sleep's table lets an old leader in |
| The spill has the fence, and the stub has the time | `SPILL_LACKS_FENCE`, `STUB_LACKS_TIME` | The fence; time falls with the clock |
| A load that ends after a close opens nothing | `WAKES_AFTER_CLOSE` | An append is acknowledged beyond the boundary |
| The stub is never dropped, and never made from the chain | `STUB_FROM_CHAIN` | A sequencer that has given its word appends again |
| A replica remembers its seal for as long as it runs | `REPLICAS_FORGET_SEAL` | Likewise |
| A standby ends the segment as ever, and replays to that end | `TRUSTS_REST`, `RESTING_TABLE_IS_CURRENT` | The log had woken unheard: an entry is cut off, or lands twice |
| A dormant log's tail check takes a round | `TAIL_FROM_STUB` | It misses what the successor has acknowledged |
| The successor stays recorded | `GIVES_UP_SUCCESSOR` | No failover while the store is down |
| The background hands over what nobody uses | `ONLY_WHEN_USED` | The lost copy is never repaired |
| Notices are counted, and a begin is one | `NOTICE_SENT_ONCE`, `BEGIN_IS_NO_NOTICE` | A follower waits for ever |
| A node parks a log only if no notice has named it since the question was sent | `PARKS_AFTER_NOTICE` | The notice overtook the answer, with the same result |
| A lost sequencer ends the parking | `PARKED_IGNORES_LOSS` | The sequencer answered an append, and died before its notice left |

## Convoys

[What was built](convoys.md) is simpler than this section.

A handover's steps stay as they are, each with its own task and its own outcome. Only the calls beneath them are gathered. A *convoy* has what was asked of one node, one disk or
the store while the last convoy was out, up to 32 logs. A lone handover therefore waits for nothing. A convoy takes one slot, and never mixes logs that have callers with those of the background.

| Step | Shared | Each log keeps | Mistakes |
|---|---|---|---|
| Check, prepare, seal | One call to each replica's node, with a list of members | Its own answer and its own tally. A log that comes after the call has left takes the next | `JOINS_SENT_SEAL` |
| Begin | The writes go to the disk together, and share one sync of the directory, the filesystem's commit and the count | Its own error. It is acknowledged only by a sync that began after its write | `JOINS_RUNNING_SYNC`, `SYNC_HIDES_FAILED_WRITE` |
| Record, and the next successor | One etcd transaction with no condition, which holds a nested one for each log. One hint to each node | Its own conditions and its own result. After a timeout it reads its own chain, as `Store.Update` does now | `ONE_CONDITION`, `ONE_RESULT`, `TIMEOUT_IS_LOSS`, `ALL_OR_NOTHING` |

A seal of a closed file has to open it, and one slow copy must not hold up the rest. So a replica answers with the reports that it has after 10 ms, and the others are asked again.
An operator's own etcd need allow only 128 operations, and refuses a transaction that writes one key twice. So a convoy closes at that size, and before a second change that rewrites the same retiring node's record.
All its logs get one revision, which is harmless, since a version is compared only within one log. New logs can use the same queue.

## What to change, in order

Each step can be released alone. Steps 1 and 2 need no new message.

| | Files | Change |
|---|---|---|
| 1 | `metastore/kv.go`, `chains.go`, `meta/etcd`, `metastoretest` | `KV.CommitEach`, and a queue before it like that of `floorqueue.go` |
| 2 | `disk/copy.go`, `tidy.go`; `repair/trim.go` | Close unused files; a deadline for retention |
| 3 | `quorum/messages.go`, `seal.go`, `replica.go`; `controller/slots.go` | Calls with lists of members, from version 2; a slot for a convoy |
| 4 | `health/heartbeat.go`; a new `sequencer/notices.go`; `sequencer/standby.go`, `commit.go`, `followers.go`; `virtuallog`'s reading | Notices and parking, which end the long polls |
| 5 | `sequencer/state.go`, `dedupstate.go`, `tables.go`, `condition.go`; a new `sequencer/spill.go`; `spec/states.pml`; `node`'s data directory | Dormant and Waking, and the spill. `tableMethod` answers from the spill, so that a swap wakes nothing |
| 6 | `controller/controller.go` (`urgencyOf`), `engine/report.go`, `status.go` | The lines above, and what `status` says |
| 7 | `gateway/gateway.go` | Drop a log's `logState` once it has no request, reader or credit |

The simulator's plans should draw the time before sleep from 0 to 100 ms, and lose, damage and put back the spill. Its rare events should include a close while Waking,
a takeover from a resting standby of a log that had woken, and a notice that overtakes its answer. Each mistake above belongs in `test/sim/planted`.

## The options that lost

These were judged by reasoning. None was built.

| Option | Why it lost |
|---|---|
| Seal an idle log, and leave it with no sequencer, standby or successor | It is the only one that makes a fault free for idle logs. But waking needs the store, and adds a segment: a log with one append a minute would gain 1,440 a day |
| Seal it, and keep a successor recorded | The first wake needs no store, but the second does, and each still adds a segment |
| Write a checkpoint into the log at each sleep | Any node could wake it quickly, even after a restart. But sleeping would be a replicated write that fails on a full disk, and [checkpoints already pass retention](bugs/checkpoints-pass-retention.md) |
| Drop the table, and always replay | A replay may read a whole segment, against 25 ms for the first append. It stays as the fallback |
| Drop the table once the window has passed | The window counts the log's ticks and not the clock, and the fence and the fingerprints never expire |
| Drop the stub too | See `STUB_FROM_CHAIN`. A tombstone for each segment would be most of a stub, and the appender cannot resume |
| Followers poll slowly | The first entry after a rest would be late by the poll's period |
| One sequencer and one segment for a group of logs | A fault would cost one handover for each group. But logs could no longer swap, trim or be deleted alone, and every stored format would change |
| One transaction that succeeds for all logs or none | One contested chain fails the other 31. See `ALL_OR_NOTHING` |
| One `syncfs` for a convoy | It also waits for whatever else is dirty on that filesystem, and cannot say which file failed |

## What the models do not show

- `dormant.pml` has one log, two appends, three sends, two sleeps and one handover. The standby never fails, and a follower and a tail check are not in one search.
- It takes for granted that a listener misses no notice. The counting that ensures this is not modelled, nor is a node's restart.
- Retention, repair and restore are argued above, from the fact that sleeping writes nothing. The model has only a roll that may come at any time, and that a segment which has lost its sequencer gets sealed.
- `convoy.pml` has two logs and one fault. It shows that each shared call keeps the contract of the single call, and leaves the rest to `successor.pml`.
- Neither says how fast anything is. Whether convoys bring 10,000 logs back within 10 s is open.
