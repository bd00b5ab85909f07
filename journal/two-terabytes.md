# Holding 2 TB, and repairing it

**Problem.** The most that had been read back was 200 GB. In that run every copying node made 60 to 63 MB/s of the 134 allowed, a new node took no part, the scrub read 10 MB/s beside appends,
and `swap --replicas 5` left the history at three copies. Unless it says otherwise, each figure here is from one run on four cores of a busy machine.

## The rig

Every sector of a copy ends in a CRC of its place, so holes and a compressing file system gained nothing, and eliding zeros gained 30 times. [squeezefs](../tools/squeezefs) leaves out each CRC that is right and stores each entry's difference from the last.

Two things in the first version were wrong. Appends of 1 MB overshot small segments so far that 40 MB made three. And it counted sequencers while the large log took 10,000 entries a second. That one log raised the mean so far
that 12 small logs on each of two nodes, and 4 or 5 on the others, were within the balancer's tolerance. The balancer goes by load, so the rig now rests the large log for the minute after which it counts.

At 10 GB, all 10,611,955 entries were right, the fullest node ended at 1.09 times the mean, and none passed 0.84 GB of memory. These bounds were missed, on cores that other tests shared for most of the run:

| Bound | Figure |
|---|---|
| The appends' p99 at most doubles | 3.5 times for a scrape, 7.0 for the repair, and 7.9 for the balancer |
| A replay at three times the peak rate | 0.6 times, and 2.2 in the run of 4 GB |
| Sequencers are even a minute after a rolling restart | 2.29 times the share. A replica had dropped out meanwhile, and the balancer was still at work |

## Who copies

| Option | Outcome |
|---|---|
| A holder, as before | At 4 GB, 5 of 6 nodes took part. If another node than the sequencer's is lost, the sequencer's gets half of the work |
| The new copy's node pulls | Not built. Each byte crosses the network once, but one new node would be filled at one node's rate |
| Any sound node, by the same hash | **Chosen.** At 10 GB, 6 of 6 took part, at 94 to 97% of 48 MiB/s. Most bytes cross the network twice |

Nodes that disagree about who is picked could each leave a segment to the other. So a node is picked only if it says that it reaches all the others, and only from cluster version 2 on.

## The pace

[Measured waits](pressure.md#repair) have since replaced this rule. A copy used to rest four times as long as each chunk took, down to half the rate. A chunk of 3 ms reached that floor, whether or not anything was being appended. Now four segments are copied at once with no rest,
and the rate falls only while some node's p99 is twice the calm one. With other tests on the same cores a retirement fell to 53 to 59% of the rate, as it should. The floor is still half, since [a lower one starved repair](repair.md#what-the-tests-found).
The gain of four at once has not been measured by itself: at the 24 MiB/s of the run before, the old code reached 97% too.

Copying several at once failed `TestRepairLeavesTheLastSpaceToAppends`, because a node offered the same room to each. It now counts what it has promised.

The balancer moved one segment to each node in a round, so a new node got its share at half of one node's rate, which is about four hours for 1 TB. A round now has up to 16 moves for each node, and those wait for any repair.

## The number of replicas

Refusing an unconfirmed swap to three would have broken programs that make one. Thinning every log whose history has more copies than its layout would have deleted copies at an upgrade. So the layout records the confirmation, and the next change of the number clears it.

## What still grows with a chain

Each trim and each new cursor had every node walk the chain three times for its manifest, if the log had rolled since. `log describe`, `log policy`, `cursor list` and the dashboard fetched all of it, and a retirement walked it after each round. Those no longer do.
The progress of a migration still walks the chain, as do a swap's check of capacity, the scrub, and everything for a log with lost positions.
