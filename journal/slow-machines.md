# A machine that is alive but too slow

On [separate machines](runs/separate-machines.md), one could take about 105 MB/s where the log needed 154. As a replica it fell
48 MiB behind and was replaced about every 4 s: its probation lasted 2 s, and it was the emptiest node. Another, of 63 MB/s, was
the sequencer. It stayed so, took 54,000 of 150,000 appends/s, and in 30 s replaced a sound replica 12 times.

## What counts as evidence

| Sign | Verdict |
|---|---|
| A replica drops out while it answers pings | The replica is slow |
| For 2 s the sequencer's own copy is 4 MiB ahead of the majority: it is *choked* | The sequencer is slow |
| Three dropouts in 10 s, not all of one node | The sequencer is slow, and the replicas are pardoned |

A full window was the obvious sign, and was not used: it is also what a closed loop, or disks that are all too slow, look like.
There the sequencer's own copy waits with the rest. The third sign is for a link that can feed one replica but not two, which
never chokes because one is enough for a majority. Two seconds is meant to outlast the backlog of a failover.

## What is done

The records that this section describes have since become [one penalty](penalty.md), with the same lengths.

An offender is passed over for 8 s, then 32, 128 and 512 s. One offence is forgiven every ten minutes, and all on a restart. It
is still used where no other node is free, since a slow third copy is better than none. Every node learns of a slow sequencer
from the chain; each sequencer finds slow replicas out for itself.

A load that is too much for every link cannot be told from one slow link without trying another. So a log's moves are spaced
by the same growing terms, a node sheds one log in 2 s at most, and none goes to a node that has itself been choked lately.

`test/sim/slow_test.go` tells each of these stories.

## Measured

One of five machines was capped at 700 Mbit/s, under 120,000 appends/s. One run each.

| It was made | Before | After |
|---|---|---|
| A replica, 45 s | replaced 7 times | twice |
| The sequencer, 20 s | 40,000/s, waits of 16 s, and it stayed | the full rate; worst wait 2.0 s |

The capped sequencer was in fact left after 0.8 s for missing its pings. The new rule showed itself on machines that were slow by
nature: the log left them about 2 s after they choked, with pauses of 20–75 ms. The 2.0 s were those of clients that stayed on the capped node as their gateway, too
starved to count as heavy writers. One that is 4 MiB behind now moves too; that was not measured again.

## Not handled

- A sequencer that is slow only to receive, or short of processor, shows none of these signs.
- Two slow replicas of three look like a slow sequencer, which costs a move.
- Light writers and readers stay on a slow node.
- A replica that drops out is replaced at once, however overloaded the cluster, so an overload still causes a handover every second or two.

## Short chokes

Under a bursty load a sequencer on a saturated link was choked for 1.5 to 1.75 s at a time, just short of the limit. Then both of its replicas timed out together, which is one dropout
short of the other limit. So it replaced them and stayed. A story found this when an unrelated change gave it other dice. A recent choke of any length now counts as one dropout; the story is unchanged.
