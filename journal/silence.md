# How long a silence to wait for

**The problem.** A machine that is lost closes no connection. At peak that cost 130 ms, against 8 for a swap, and all but a few of them were spent in making sure: the standby
waited for 100 ms of silence, and the writers for 120. If the machine also led the metadata store, an election followed, for 230 ms in all.

Those limits suit the worst network that we have run on. But a wrong guess is only a swap, and a node that has answered every ping at once for 20 s is unlikely to be merely slow.

## What was chosen

- **A busy sequencer gets 40 ms, unless it has been late.** Late is any ping in the last 20 s that took more than a tick. Nobody else is watched that closely: the loss of a
  follower pauses nothing, and a needless failover of a thousand light logs costs half a second.
- **A heavy writer on that node waits 60 ms**, by the same rule. Light writers wait as before, or there would be [a stampede](crowds.md).
- **The metadata store's lead leaves a busy sequencer** after 5 s, so the worst case is left to those first seconds, and to clusters in which every member is a busy sequencer.
  The member that wants the lead asks for it. A leader that offers it to a member which does not answer takes no writes for a second.

## Measured

At 150,000 appends/s on one quiet machine, three runs each, by turns. Milliseconds.

| | Before | After |
|---|---|---|
| The sequencer frozen, 7 times: the median worst wait | 132, 131, 131 | 67, 67, 66 |
| The worst of all | 153, 234, 137 | 75, 72, 73 |
| When it also led the store, 3 times: the worst | 233, 229, 215 | 166, 170, 157 |
| Needless handovers in 45 calm seconds, with 12 readers | 0, 0, 0 | 0, 0, 0 |
| Flat out, thousands a second | 757, 800, 763 | 838, 736, 819 |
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

## Not tried

Having a writer ask the standby who the sequencer is, instead of timing it. That would never move a writer needlessly, but adds a poll to every hiccup.
