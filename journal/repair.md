# Repair: one move, and nobody in charge

- **Question.** Who copies sealed segments after a loss, a retirement or a change of protocol?
- **Answer.** Every node derives the next step from the chain, which holds all the state. All of these are one kind of move.
- **Status.** It stands, but for [who copies and at what pace](two-terabytes.md). The *repairer* of this page is package `control/repair`.
- **Commits.** `f1c2cd8`. Resting came with `3c8e45c`, and the faster default with `d1ab25d`.

**The problem.** A lost machine, a retirement, leaving a protocol and archiving all need sealed segments copied, for minutes
or hours, while anything may die and trims go on.

**What was chosen.** The chain holds all the state: `Moving`, `Whole`, and an `Version` that every step is conditional on.
Each node derives the next step from it, and a hash picks which holder takes it, so the source is usually local.

| Considered | Why not |
|---|---|
| A cluster-wide repairer | Needs an election and a way to resume, and its links carry everything |
| The log's sequencer plans and others copy | It could keep its own changes clear of its handovers, but a log with no sequencer is the one that most needs repair |
| A whole new placement for each repair | Writes three copies to replace one |

The price is that the repairers' changes race with handovers for the chain's version. So a repairer waits until the chain has been
quiet for 20 ms and no swap or failover is due, does not retry at once when it loses, and revises 16 segments in a change.

**Retirement and stale views.** Checking that nothing names a node, and then marking it retired, leaves a window for a handover
that was planned earlier. Asking every node to confirm would not stop one that is paused. So a change to a chain is conditional
on the record of each node that it brings in, and "safe to remove" is said only after a look that follows the mark.

**Accepting a loss** cuts a segment back to what can be read, and leaves a gap. Trimming past the damage would be simpler, and
would throw away all that came before. One batch lost on every copy still costs the rest of its segment.

## Measurements

Five nodes shared one disk and 32 cores with other work, at a load average of 40 to 130.

| A live node retires | Took | Appends to another log, p99 before and during | Idle CPU of a node, empty and afterwards |
|---|---|---|---|
| 6,306 segments of one log | 27 s | 4.3 and 7.7 ms | 1% and 2% |
| 1,000 logs, 2,568 segments in all | 8 s | 7.7 and 11.6 ms | 2% and 4% |

The second row is from before the resting described below. For a chain of 10,000, see [long chains](long-chains.md).

Pace: 50,000 appends/s of 1 KiB, in alternate windows of 3 s with and without a retirement of 64 MiB segments.

| Pace | Copied in a window | p50, calm and repair (ms) | p99, calm and repair (ms) |
|---|---|---|---|
| 64 MiB/s a node; the quieter pairs of two runs | 590 to 980 MiB | 2.1, 6.0; 3.5, 5.3; 2.5, 3.6; 2.6, 3.1 | 4.1, 13.6; 11.0, 16.8; 4.1, 8.5; 7.3, 6.2 |
| That, and resting four times as long as a chunk took; a whole run | 190 to 330 MiB | 2.8, 3.5; 2.5, 3.2; 2.8, 3.0; 2.5, 2.7; 2.8, 3.0; 2.9, 3.2 | 8, 40; 12, 7; 381, 12; 49, 14; 68, 8; 45, 81 |

A fixed rate more than doubled the p99 in two of the four quiet pairs, so the resting was added. It brought the p50 to within
a third of calm, at a third of the speed. **It is not shown that the p99 at most doubles:** the other work moved it by far more
than repair did, and that needs a quiet machine. A third run, at a load average of 370, said nothing.
There are runs on [a quiet one](read-classes.md#one-reader-beside-peak).

## What the tests found

- Resting starved repair on a saturated machine: about 20 MiB/s for the whole cluster, whatever `--repair-rate` said, and `verify`
  timed out. A copy now rests only down to half of that rate, and takes chunks of up to 4 MiB where queues are long.
  On a disk that the appends alone fill [that was not enough](read-classes.md#before-readers-shared-and-the-hindmost-went-first): one chunk at a time gave 40 to 60 MB/s for the cluster at the worst moments. Now a fill whose write
  takes 20 ms may have three out, and the default rate is 128 MiB/s, which gave about twice that.
- Repair went oldest first, and so raced trimming for the same segments. It now starts from the newest, and the two meet. Moves to another protocol still go oldest first.
- One seed had not moved 47 segments to `quorum` after 90 s, at 1 MiB/s a node. Each of the three new copies read the source for itself, and
  was charged to the rate. They now share one read, and from the same state of that run the move took 61 s. So the rate counts
  what a node reads, and a move to another protocol writes that to each new copy. Any change to the code gives a seed another run, so
  700 more with large entries and that rate were tried too, and passed.
- On real file systems, a log left a disk that had no byte free, and a trim revived one that had filled all three. Nothing needed fixing.
- Counting the open segment's copies truthfully showed that a cluster with no spare node never let a restarted replica back
  in. The controller held its failure against it anew at every look.
- A copy on a stalled disk was found unfillable, and then never replaced: the lane that replaces was not told.
- Two scenario tests passed with the guard that they were written for taken out, until their timing was made exact.
