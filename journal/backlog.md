# After the pause

- **Question.** Why was a swap's worst latency three times its pause?
- **Answer.** The appends that had waited longest were in one batch with the whole backlog. Batches and syncs now start small.
- **Status.** It stands. A planned handover [now drains](drain.md), which this page left undone.
- **Commits.** The page is of `7638d2d`.

**The problem.** A swap paused the log for 3 to 4 ms, yet its worst wait was 9 to 12. Timestamps at every step of every node showed where the
rest went. This is a typical swap at 150,000/s, in milliseconds from the seal, on a machine whose disk was shared with other work.

| Sealed | Chain written | Checkpoint committed | First batch cut, of 1.0 MB | It commits |
|---|---|---|---|---|
| 0.6 | 3.4 | 4.5 | 5.2 | 9.6 |

The appends that had waited longest, some of them already in the old segment, were in one batch with the whole backlog, and were answered with its last byte.

## What was changed

- **Small steps.** A submission and a batch are now at most 256 KiB, unless one append is larger. A disk's group starts at 320 KiB, and doubles
  while the backlog lasts. It also grows with the time that the last sync took, so a slow disk does not pay several syncs to get going.
  In the traces the first batch then committed 1 to 3 ms after it was cut, where it had taken 2 to 9.
- **Recycled files for any busy log.** Only a log that had filled a segment got them, so one that was swapped often never did. Now the rate decides.
- **A writer moves to the new sequencer once its backlog is gone**, or after 100 ms. Moving sends everything unanswered again.
- **A seal that takes over a millisecond is raced with a close**, where it used to be given 50. A seal that must repair waits for a disk; a close does not.
  The model and the simulator already let a close come at any time. The seal is still sent first in every handover, and still wins when it is quick.

Two alternating pairs of 50 swaps, from the nodes' own logs:

| The seal's step, ms | p50 | p90 | Worst |
|---|---|---|---|
| Close after 50 ms | 1.2, 2.0 | 7.4, 4.1 | 12.1, 5.4 |
| Close after 1 ms | 1.2, 1.1 | 1.7, 1.7 | 2.4, 2.1 |

The worst waits of those four runs were 54 to 155 ms, though no pause was over 24. With the data in memory the same 50 swaps had a worst wait of 10.0 ms, and on
the disk in a quiet minute 11.5. So what is left of the far tail is the disk that the three copies share.

## A collapse that smaller batches uncovered

With every link at 2 MiB/s, the simulator opened segment after segment and committed nothing. Each had sent a full window of 12 MiB, which stayed in the
links' queues after it was sealed. The next one's checkpoint waited behind that, was taken for a stall after 1.5 s, and added its own. Now the windows of
the sequencer and of each gateway start at 2 MiB, and open by what is answered.

## Not done

- Draining the batches in flight before the seal. On paper the oldest append then waits as long, only in another place.
- Half of the writes to a recycled file still cost a second one, for its time of modification. That is ext4 without a journal, which writes the inode even for
  `fdatasync`. Flushing the device through some other file would avoid it, and would not be durable on every filesystem.

## What is in place before a planned handover

This was established by reading the code and by two tests, and not by a new measurement. [The handover's page](../docs/handover.md#what-is-in-place-before-the-boundary) has the list.

- `TestTheDataPathIsInPlaceBeforeAPlannedHandoversBoundary` swaps to three nodes that have had no part in the log, and stops the swap twice. Before the old sequencer is asked to close, the files are made, the table is
  fetched and the successor is recorded. Before the next sequencer knows the boundary, a gateway has sent it an append, and a stripe's advice names the new segment's stripe servers.
- The simulator has no connections. `TestTheConnectionsForAppendsAreMadeBeforeTheyAreNeeded` covers the mesh's. Only the lane for history and for the table is still dialled on first use, and appends do not wait for that in a planned handover.
- A reader dials a stripe server that is new to it with its first stripe there. It asks for stripes up to eight ahead of the commit point, which is about 25 ms at peak.

**A heavy writer is not in place**, unless the log moves to its standby. It connects to the new sequencer's node after the boundary. `TestNoAppendWaitsWhileAHeavyWriterConnectsToTheNextSequencer` shows that no append
waits for that. What it pays is one more hop until it has moved, and then one answer's time in which it sends nothing.

| Option | |
|---|---|
| Name the chain's successor to writers, in place of the standby | It needs no change to the client. But the drain begins as soon as the successor is recorded, so the writer would gain only the length of the pause |
| Wait between recording the successor and draining, until writers have connected | It is a new timer in the handover, for a connection that no append waits for |
| Move the writer before the boundary | Its appends would take the extra hop before the swap instead of after it, and it would still stop to move |
| **Leave it** | |
