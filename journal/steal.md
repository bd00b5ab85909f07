# A machine whose host withholds its processors

- **Question.** How does a busy log get off a virtual machine that runs at a third of its speed, without chasing its own load around the cluster?
- **Answer.** Each node reads its steal time, and calls itself *contended* while that is far above most nodes'. Busy logs, standbys and stripes then leave it.
- **Commit.** "control: take busy logs and heavy readers off a machine whose host withholds its processors".

## The problem

On [separate machines](runs/where-the-time-goes.md) a log stayed for 40 s on a sequencer that lost 3.7 cores. It took about 55,000 appends a second, with waits of over 10 s, and a node that lost 0.03 stood by.
In another run one replica lost 4.5 cores and held the log to between 25,000 and 65,000. In a third, two such stripe servers sent 125 MB/s where 175 were needed, and all twelve readers fell behind.

[The load test](failure-detection.md#slow-machines) leaves such a sequencer alone on purpose. Late ticks may come from the log's own load, which would follow it.
The share of the time asked for that was stolen said more. These are ten servers' readings over 2 s, beside the median round trip of a small UDP packet to them:

| Stolen | Round trip, in ms |
|---|--:|
| Under 20% | 3 to 8 |
| 30 to 45% | 5 to 15 |
| 50 to 60% | 9 to 30 |
| Over 65% | 15 to over 99 |

A machine stayed over 55% for 6 s to over a minute, and then another took its turn. So exchanging the worst machines did not help for long.

## The options

| Option | |
|---|---|
| Compare the nodes' late ticks, or their heartbeats' round trips | These also see a neighbour on a physical machine, and a container's quota. But both rise with a node's role, so the sequencer is always the worst. Not built |
| Charge the node a penalty | It grows to 512 s, by when the steal has moved on, and soon every node has one. Not built |
| Each node judges the others by their figures | Nodes near the threshold would advise different stripes. Not built |
| **Each node judges itself, and says so in its report** | Chosen |

The first version called a node contended at once. The simulator raised three nodes' figures together, and each then compared its new figure with the others' old ones. So a node now waits a second.

Light logs are not moved, since a node may have thousands. Clients stay on a contended gateway, since moving thousands of them costs handshakes on machines that are short of processors.

## What was shown

The simulator shows the moves. On the next set of machines, whose hosts were less crowded, one replica was replaced for this in ten runs, with a pause of 60 ms. **The gain has not been measured.**
A replica that lost 44 to 47%, just under the threshold, still held appends for a second there.
