# After the pause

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
