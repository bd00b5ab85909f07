# A log that lacks a prompt replica, and a cluster with little to do

- **Question.** Under [the fast rule](commit-rule.md) a log with a dead or late replica waits for three fsyncs. How long does that last? And must a light log cost 5,000 heartbeats a second?
- **Answer.** Under a second, now also for a follower that limps. Nodes that nobody waits for send a fifth of their heartbeats while the cluster is calm.
- **Status.** Both stand. The takeover itself was not changed, and neither was any timeout of a sequencer or a gateway.

## How long three fsyncs last

These are from the simulator, with five nodes, 200 appends a second and three seeds (`TestALogIsBackToOneFsyncWithinASecond`). Each is the time until the median of
the last 21 appends was again under twice the calm one, in ms. Slow is 15 ms more. Real processes were not timed.

| Fault | Before | After | Handovers |
|---|---|---|---|
| A follower is killed | Too short to show | The same | 1 |
| A follower is frozen | 690 to 800 | The same | 1 |
| A follower's disk is slow | All of the 4 s watched | 550 to 690 | 0 before, 1 after |
| A follower's link is slow | All of the 4 s watched | 550 to 700 | 0 before, 1 after |
| The sequencer is killed | 240 to 300 | The same | 2 |
| The sequencer is frozen | 630 to 790 | The same | 2 |

So only a follower that keeps up and is always late had no remedy. The appender's flag `late` cannot be the verdict by itself: one late batch sets it, which a calm log has now and then,
and a far zone sets it for good. A member limps if eight answers in a row, over 400 ms, each took twice the majority's time and 4 ms more, beyond its own least time on the network.
It is replaced only by a node with no penalty, and never against a pin or the zones. With every spare as slow, each is tried once for each backoff.

- **A wrong guess.** At first all time on the network counted. Readers that were behind then filled a follower's link, the follower was replaced, and the next one's link filled: two needless handovers in 3 s.
  Now only a member's own time over a batch counts while it says that its links are busy.
- **A wrong measure.** Counting the requests for witnesses showed the slow follower as cured before any change. Latency is the measure now.
- **Found later.** [An attack](runs/degraded-attacked.md) with a light load found a crash, and a verdict that never lapsed. Both are fixed.
- **Changed later.** A copy whose node has heavy traffic must lag for [three seconds](busy-copies.md).
- **Not handled.** A slow link under more than 5 MiB/s, a link that was slow before the segment began, and a sequencer whose own disk limps. The earlier rules for dropouts and for slow disks still apply to those.

## Heartbeats

A heartbeat always said when the next was due, so a sender can choose its pace. A node with no work for any log sends one every 20 ms. With one light log written at its sequencer, five simulated nodes send 1,800 a second and not 5,000.
Such a node is lost after 26 ms and not 10. It takes the fast pace, and says so, with its first append, tail check or follower.

| Design | Result |
|---|---|
| Each node chooses alone, by its work and its traffic | A quiet log no longer left a sequencer with a lossy link within 5 s, since fewer frames find fewer stalls. One scenario of a restore also failed |
| **Any node with heavy traffic, a stall or a link that has just changed asks all to hurry** | The first passes. The restore passed only by its three seeds, and still failed at seed 13, by [an older bug](bugs/restore-never-asks-for-vouch.md). A cluster under heavy load behaves as before. It adds a field, so it waits for cluster version 2 |
| Also asking whenever `Queued` is read | Not kept: every replica of a log in use reads it |
| Bystanders also stop their ticks of 4 ms | Not built. The estimator learns a delay only at a tick, so it would need another way to measure |

The first design was timed on a machine that was far overloaded, three times by turns. At 10 appends a second, the nodes' wake-ups for each append fell from 1,260 to 1,310 to 1,070 to 1,100, and their cores from 0.68 to 0.74 to 0.55 to 0.67.
At 1,000 a second the difference was lost in the noise. So this alone does not halve the cost of a light log.
