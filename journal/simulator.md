# The simulator

- **Question.** How are the bugs found that need two or three faults at particular messages?
- **Answer.** The shipped engine runs on a seeded clock, network, store and disks, with an auditor beside the check of its history.
- **Status.** It stands.
- **Commits.** `f8de9d8`.

The handover's bugs need two or three faults at particular messages. Real processes reach those by luck, cannot replay them,
and never lose an unsynced write. `test/sim` gives the shipped `engine.Engine` a seeded driver, transport, metadata
store and disks, and runs a whole cluster on one goroutine.

## Decisions

- **Everything is a message.** The metadata store and the second loglet sit at the far end of the same network as the nodes.
  So outages, lagging and broken watches, and a compare-and-swap that wins after its timeout need no code of their own, and
  one rule can hold or drop any of them. A node's calls to itself are the exception; a stalled disk covers those.
- **Each seed leaves most things out.** It draws 15%, 40% or all of the 24 kinds of fault, and its own mix of work.
  Between 20% and 90% of its faults are ambushes, which wait for one kind of message and strike one of its ends.
- **Load gathers at handovers.** Writers wake when a segment is prepared, so about a third of all seals cut through
  appends in flight although a seed has only about 200 appends.
- **An auditor as well as the history.** Most mistakes reach a client only after one more fault of just the right kind.
  The auditor fails the run where the invariant breaks, and it was first for most of the [planted bugs](planted-bugs.md).
  Reading the disks costs too much to do always: it checks 2% of commits, every seal that takes in an uncommitted batch, and every move.
- **No marks in the shipped code.** Rare events are counted from outside, at the loglet interface, the store and the wire.
  A sweep of 2,000 seeds fails if any is never reached. Go's coverage shows what is left: 200 seeds and the scenario tests reach 97% of
  the statements of `quorum`, 96% of `sequencer`, and 90% of `controller` and `gateway`.
- **Scenario tests for what chance does not reach.** Other systems' bugs are scripts on the same world, with the same auditor.

The liveness phase keeps a minority away only if the rest can seal without a witness. A separate last phase, in 15% of the
seeds, requires repair, moves and retirements to finish, destroys the retired machines, and cuts all power. Where disks are
vouched for, a minority then never returns.

## The long run

Seeds 10,001 to 68,000 at commit c585172: 12 minutes on 12 cores, 0.13 s of CPU a seed, and 39 hours on the simulated clock.

| Reached | Times |
|---|---|
| Handovers | 1,013,107 |
| with appends in flight across the seal | 316,607 |
| that changed the protocol | 275,737 |
| that ended at the sequencer's own mark | 10,762 |
| Two sealers found different tails; the lower one won | 1,755; 177 |
| A compare-and-swap won after its caller gave up | 12,806 |
| A node died in the middle of a write | 25,930 |
| An older disk was refuted | 10,116 |
| A sealed segment moved to another protocol | 99,935 |
| All lost power, and a minority never came back | 5,224 |
| Appends acknowledged | 11,276,631 |

No client got a wrong answer, no invariant broke, and service always resumed. **One seed failed**, 65416, on the 90 s that the repairers
get to finish. It drew 150 KiB entries and a copying rate of 1 MiB/s, and its segments were still moving steadily, with 45 MB left.
The limit [now allows](#two-seeds-with-large-entries) for the bytes at that rate.

An earlier pass over the same seeds failed twice, because the simulator put back a copy of a disk taken while it was full, and never
freed it. One of those also showed a fill that cannot finish holding up a move, which the repairer had stopped doing meanwhile.

## What it found

Each has a scenario test.

| Bug | Seen as |
|---|---|
| A follower exactly at the trim point was told `TRIMMED`, because its place was the end of a segment that had been dropped | *honest errors*, in 1 of the first 300 seeds |
| A driver paused before its seal, and woke after the segment had been replaced, trimmed and deleted. The seal found the tail 0, and the assertion in `Extend` crashed the node | 4 of 20,000 seeds, two of them read as far as the panic |
| After a power cut, a replica that was sealed from the start could not be a witness. With one machine gone the log never resumed | *service resumes*, in 5 of the first 617 seeds with vouching |
| A repairer chose to fill a copy, its node came back with another disk, and the fill's "wait for that node" then blocked the replacement for good | repair never finished, in 1 of 2,000 seeds |
| A witness that had been cut off for 2 s, and then restarted, stood in for the others, so an older disk cut off an acknowledged entry | a scenario test, after idle witnesses were made to ask less often |

The last is narrowed, not closed. Sight now ends when a question times out, at most about 2 s after a cut. A witness that goes
down sooner than that cannot tell the cut from the start of a power failure.

The only nondeterminism was the order of a map inside a message, which changed the trace and not the run. `rpc` now sorts maps.

## Two seeds with large entries

Writers wake at each handover. With entries of 150 KiB they fill the next segment at once, so a run can append hundreds of megabytes in each simulated second. Both seeds are of `929951a`.

**4180026 could not retire a node in 90 s.** It had 146.6 MB to copy at 1 MiB/s for each of two holders, and the segments' identities gave one of them 100.8 MB. That takes 96.1 s,
and it was done after 97.1. In all, 143.7 MB were copied in that time, so nothing was copied twice. The limit is still 90 s, unless the repairers have copied no more than the chains called for, and one of them has
kept to its full rate for all but 20 s of the wait. So it is unchanged unless the rate alone takes over 70 s. On that seed, a repairer that reads each copy back needlessly and one that
takes 30% longer than its rate both still fail at 90 s.

**4498111 ran out of memory.** The guess was a queue without a bound. But its 1,171 segments took 5 GiB of batches, never trimmed, and the simulator kept each replica's copy in memory, and another for the auditor.
Nearly all of that is the entries' filler, so now a large run's pages are packed as references to it, and the auditor lets go of a sealed segment's batches. No event changes. The seed passes in 130 s, with 3.1 GB resident.
Of its live heap of 0.9 GB at the end of the faults, 0.4 were the clients' own entries, and 0.15 the nodes' disk buffers, against 0.13 when a fifth had been written.

## What went wrong

- A memory limit in place of ballast made one seed with large entries stall every worker in the collector. It looked like a hang.
- Adding a fault that sets up rival sealers did not make different tails more common: 46 times in 2,000 seeds before, 47 after.
  The sequencer usually finishes the handover first. Those races rest on the scenario tests and the model.

## What it does not show

- gRPC, the client library, `mesh`, etcd and its membership, and the real etcd and archive loglets. One small service stands in for the last two.
- Retention policies, accepting a loss, and restoring from a backup.
- With vouching, random runs roll a disk back only to a moment since which every witness has heard from it. Without, to any moment.
- A disk that has once lost data counts in the audit as holding everything.
- The slowest recoveries, 11.5 s, are a follower whose question was lost with no reset of its connection, and so waits out the
  10 s hold. TCP does not lose frames that way.

## Failures that were the check's own

A few seeds in 100,000 reported an outage that was none, so nobody could tell which mattered. The test of live majorities now counts the successor, which excuses an outage only if its writer is gone too. A probe that a full
deduplication table refuses counts as served only if other appends have landed since it began. The last read goes on where a refusal stopped it, as a client's does. In return, a probe whose writer expires no longer counts as served.

In seed 8100003137 a node started on a disk that was full, and a write to the open segment failed. Another replica had been wiped, so the seal needed that copy, which takes no write until the node restarts.
That was first put down to the check, which then restarted such a node when it healed. But it was [the product's](full-disks.md): the node knew that the disk had no room, and wrote all the same. The allowance is gone.
