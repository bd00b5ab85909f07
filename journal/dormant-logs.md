# Dormant logs

- **Question.** How can an idle log cost no timer, table or open file, and give up no promise? And how can thousands of handovers cost less than thousands of times one?
- **Answer.** The sequencer stays where it is, as a stub, and spills its table to a file that nothing depends on. Handovers keep their steps, and travel in convoys.
- **Status.** Dormancy is built, [more simply than it was designed](#where-the-code-left-the-design). The section on convoys is their design. The models are [dormant.pml](../spec/dormant.pml) and [convoy.pml](../spec/convoy.pml).

## What an idle log cost before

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

[The architecture](../docs/architecture.md#idle-logs) says what was built. The list of awake logs, by which logs used only to rest from the controller's reviews, is the one trigger for all of it.
A dormant table still counts towards the node's bound on tables. Otherwise the tables could grow past the node's memory while they take turns, and then all wake at once.

### Where the code left the design

| The design | The code | Why |
|---|---|---|
| Two more states, Dormant and Waking | The sequencer stays Open, and has no draft | Tail checks, closes, drains and probes needed no change at all |
| One spill file for each process, which is compacted | One file for each table, whose checksum stays in memory | No offsets and no compaction. An older or foreign file fails the checksum, so it need not name its place |
| A lost spill is replayed within the open segment | The sequencer fails, and the log hands over | A table that is put away looks cold to the old code, which already replays for a cold one. It takes a fault to add that segment |
| Notices go to all nodes, and heartbeats carry their count | One long poll for each pair of nodes, and a mailbox for each listener | It is the old polls, multiplexed: it ends on a wake or a close, and fails with the connection. So a begin need not be a notice, and a wake costs only the nodes that have parked the log |
| A replica closes the files of a dormant log | It closes any that are unused for 30 s, but keeps 64 | A replica does not hear that a log sleeps. Without the 64, a cluster with one busy log would reopen its successor's file in each failover |
| `status` calls an idle log without a sequencer waiting | It still calls it stopped | That is what a caller would find |
| The gateway drops its state of the log | It drops the samples of load, and keeps the counts | The dashboard takes differences of those |

Half of the simulator's seeds sleep after 2 to 30 ms, and some of those damage a tenth of the spills. In 300 seeds logs woke 5,703 times, and 115 spills were lost. No seed failed.

### What it gained

These are single runs with 10,000 logs of one writer each, on five nodes that shared three cores of a very busy machine, with data on a tmpfs. The parts were not measured apart.

| | Before | After |
|---|---|---|
| An idle node, % of a core | 4.9 | 3.8 to 5.3 in five windows of 10 s, and 13.8 in a sixth, at a load average of 110 |
| The same, in a profile | 5.2, of which the gateways' samples and the standbys were a fifth | 3.0, of which returning memory to the system was a third |
| The first append to a dormant log, p50 and p99 | Not run | 16 and 75 ms; 20 and 127 ms. At 100 a second, 31 and 164 ms |
| The next append to the same log | Not run | 6 and 41 ms; 8 and 65 ms |

**So the gain in processor time is small, and the target of 25 ms was not shown.** A log that was awake missed it too. The collector took a third of the nodes' time in those seconds. Why the first append took 10 ms longer was not found out.
One append to every log at once took 71 s before the change, with thousands of needless handovers. After it, on a far busier machine, only 1,849 logs had served in two minutes. The runs above therefore pace their first appends.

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
