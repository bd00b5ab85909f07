# Runs of `verify`, and of independent recorders

- **Question.** What did [the check from outside](../verify.md) find, on the first builds and after each piece of work?
- **Answer.** The first 17 runs found no violation. Each later section lists its runs, its failures and their fixes.
- **Status.** It is of the builds that it names. [Later checks](promises-on-separate-machines.md) ran on separate machines.
- **Commits.** `c828bf1` to `1ecf0a0` at first, and others as given with each run.

## What it found

No violation, in 17 runs with 39 minutes of faults on the first builds that had a node (`c828bf1` to `1ecf0a0`): 53 million appends,
2,226 faults, 13,262 swaps and 16,971 seals, 8,065 of them with appends in flight. The faults grew during the series: the idle log from
seed 6, long holds from seed 10, `cut-metadata` from seed 12.

| Seeds | Nodes | Protocols | Rate asked | Seconds each | |
|---|---|---|---|---|---|
| 2–7, 9, 12, 13 | 3, 5, 7 | both | 5,000 | 60–200 | |
| 8, 15 | 3, 5 | quorum | 20,000 | 150, 200 | 15: kills, storms and one-way cuts only |
| 14, 17 | 5 | both, quorum | 5,000 | 200, 150 | storms with cuts and freezes; storms with kills |
| 11 | 5 | etcd | 2,000 | 120 | |
| 16 | 5 | both | 1,500 | 150 | built with the race detector |
| 18 | 5 | quorum | 150,000 of 128 B | 150 | 22.5 million appends |
| 10 | 5 | quorum | 150,000 of 1 KB | 120 | 15.2 million appends; the disk held 22 GB |

So only 4.5 of the minutes were at the peak rate, and at 1 KB the cluster did not keep up: it averaged 127,000 a second, with seconds
of backlog. The machine was shared and overloaded throughout, and all traffic between nodes crosses the proxy, so the latencies in these
runs say nothing about the product's speed.

## A second pair of eyes

Someone who wrote none of the code listed the promises again, and ran the finished system against them. The machine had 32 cores
and one disk, and was shared with the test suite, at load averages of 50 to 220.

**No run got a wrong answer. Two runs of 23 broke *service resumes*, which was mended much later.** The other 21 had 52 minutes
of faults, 36 of them at 150,000 appends/s asked: 324 million appends, 1,832 faults of all 19 kinds, 5,421 swaps, and 11,205 seals,
6,094 of them with appends in flight. Only 84 s of that were at 1 KB, where the cluster took under 90,000 a second.

The last three are the check after the last fix, on **`f5a4526`**, with five nodes and 180 s each:

| Seed | Load | Appends | Faults | Swaps | Seals, and with appends in flight | Calls that porcupine checked | Violations |
|---|---|--:|--:|--:|--:|--:|--:|
| 4 | 5,000/s of 256 B | 966,639 | 108 | 514 | 854, 444 | 18,060 | 0 |
| 41 | 150,000/s of 64 B | 27,067,305 | 130 | 408 | 807, 405 | 17,614 | 0 |
| 42 | 150,000/s of 32 B, `--secure`, no `etcd` | 27,242,536 | 124 | 500 | 889, 452 | 18,280 | 0 |

The rest were on builds of the half hour before. They have five nodes and every fault unless it says otherwise. Those at the peak
rate leave out the `etcd` protocol, but for seeds 22, 29 and 34.

| Seeds | Load | Seconds | Millions of appends | |
|---|---|---|---|---|
| 4, 35 | 5,000/s | 47, 181 | 0.2, 1.0 | 35: three nodes |
| 21, 32 | 5,000/s | 63, 240 | 0.3, 1.2 | `--secure` |
| 1 | 5,000/s | 241 | 1.2 | wipes, rollbacks, kills, freezes and cuts |
| 1, 4, 22, 24 | 150,000/s of 64 B | 182, 182, 182, 144 | 26.9, 26.9, 27.1, 21.4 | 24: `--secure` |
| 25, 27, 28, 33, 34 | 150,000/s of 32 B | 62, 207, 200, 120, 180 | 9.3, 31.2, 30.1, 18.1, 27.1 | 28: seven nodes |
| 26, 29 | 150,000/s of 32 B | 59, 200 | 8.9, 30.0 | three nodes |
| 30, 31 | 150,000/s of 1 KB | 44, 40 | 3.8, 3.6 | `quorum`; no lost disks, moves or retirement |
| **23, twice** | 150,000/s of 1 KB | 139, 125 | 6.8, 9.9 | **failed** |

Seeds 24 to 26 were cut short because seed 23 was filling the disk.

### Seed 23: repair on a saturated machine

After a wipe, 2.6 GiB were to be copied, and 1.7 were left when the 60 s timeout ran out. The cluster was taking about 50,000 of
the 150,000 appends/s. Repair was not stuck but yielding, at 20 MiB/s in all, and `--repair-rate` could not have raised that: a copy
rested up to 100 ms after each MiB. It was given a floor.

The same run then failed again. The checker's trims had fallen behind, so the wipe left 5.5 GiB to copy, and the disk filled before
it was done. With more room it went on failing, for the cause was that appends starved the readers, the checker's trimmer among them.
Having appends give way to them passed two runs of three, and was taken out, since any twelve readers could then stop a log. Now readers share their reads, and
have a floor on a saturated disk. The test is unchanged, and passes: [every run, the failures included](../read-classes.md#seed-23).

### Seed 4: two voters

An earlier run of seed 4 had no service for 60 s while one node was cut off. A metadata member had been away for 1.3 s, with
`--repair-after 1s`, and was removed 50 ms before its process started again. It was still a learner when the checker cut off one of the two voters.

The promise is for a healthy cluster, and the checker had asked only that all nodes be up. It now also waits for a full set of voters,
and fails if they do not come. Its seeds, limits and other conditions are the same. The system had a gap too: only the store's leader
reported a missing voter, so a status that missed its answer said *healthy*. Now every member does.

Adding the learner first would close the window, but with a silent member it leaves the store without a margin for 24 s instead of one
([members](../metadata-members.md)). The window is stated with the promise.

One run had once been seen to stay unhealthy for 45 s. The checker now prints what the nodes report during any long wait. Each such wait
for health here was a repair under way, and a repeat of that run had none, so slow repair is a guess at the cause.

### Tests that had been changed after failing

| Test | Found | Now |
|---|---|---|
| `TestTrimmingFreesTheOpenSegment` | Weaker: half the bytes could stay | The file that holds them must go |
| `TestOnlyAnOperatorAcceptsALoss` | Weaker: it no longer used the old client | That client must go on, after one `EXPIRED` at most |
| `TestARestoredLogGivesNoPositionTwice` | Loose: anything could follow the gap | Only the two appends sent, once each |
| `TestSendsThatPileUpShareAToken` | 17 tokens allowed for 3, after a change of design | Also bound by the time that the sends took |
| The vouching twin | Caught three of four planted bugs, but not a disk that vouches for itself with no witness | Catches that too |
| `TestTheLastMemberIsBackedUpAfterARestart` | Asks for less, rightly: one member may lack the latest change | The limit is in the guarantees |
| `TestARollingRestartUnderLoad` | Rules out a lost seat, which it had assumed | Kept; `verify` covers lost seats |
| A request of 4,097 batches | Another answer, but as exact: the batches before the limit land, as before any bad one | Kept |
| `awaitMembers`, bad requests, `TestDamageIsRepaired`, waiting for health before a scenario test begins | As strict, or more | Kept |

## The check after the work on latency

Lines, smaller batches, the early close and the rest came after `f5a4526`, so someone who wrote none of it checked again, from `82d243f`.
**No entry was lost, moved or doubled, and no tail was stale. Two errors were given that should not have been.** Both were found by a new
recorder on separate machines, by faults that `verify` does not make. Each fix has a test that failed first.

| Found | Cause | Now |
|---|---|---|
| `NO_SUCH_LOG` for a log that had been deleted, made again and appended to: 4 times in 380 | A node that was behind waited on the old log, and then reported its deletion. Only reads looked again | A tail check looks again. An append gets `UNKNOWN` if another log has the name |
| `EXPIRED` for nine appends of busy writers, one of which had landed | A sequencer whose clock was an hour ahead made every writer look idle | One leap counts for half of the idle limit at most |

### `verify` and the simulator

Each run had a machine of 8 cores, and lasted 180 s, or 120 s at 30,000/s. There were ten settings: the default; three and seven nodes; `--secure`; 150,000/s of
32 or 64 B on five nodes, on three, and with `--secure`; 1 KB at 30,000/s, and at 15,000/s on three secure nodes; and storms of swaps with kills, freezes and cuts.

| Commit | Seeds | Runs | Failed | Millions of appends | Faults | Swaps | Seals with appends in flight | Simulator's seeds, none failed |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `82d243f`, ports clashing | among 7061–7154 | 34 | **23** | | | | | |
| `82d243f` | 40 among 7061–7154 | 40 | 0 | 382 | 4,981 | 25,727 | 19,485 | 28,000 |
| `4d795cc` | 7062–7064, and among 8061–8173 | 27 | 0 | 281 | 3,247 | 16,107 | 12,413 | |
| **`ab15cdc`**, after the last fix | among 9061–9152 | 20 | 0 | 192 | 2,460 | 10,464 | 8,572 | 20,000 |

These machines' ephemeral ports start at 16,384, and local clusters assumed 32,768. So in the first row 17 runs could not start, and six
(7064, 7081, 7101, 7111, 7134, 7141) broke *service resumes*, each with a process that had ended because its port was taken. Two of those also could not
finish reading. Six passed, and five were stopped. The second row is the same seeds with the usual ports. From `4d795cc` on, the machine's own range is read.

### Five machines, and a recorder on a sixth

The recorder shares no code with `internal/harness/checker`, and is not in the repository. It has twenty Go clients, half by line and half by gRPC alone, and
half of each tied to one node. They pipeline, race conditions and fences, send one token through two nodes, check tails, follow, swap, and make and delete
one name again and again. In the end each log must be exactly the acknowledged appends, through every node. It caught four lies planted in each record.

Every run had cuts of power that dropped unsynced writes, 20 of them on all five machines at once, and one-way partitions.

| Commit | Load | Seconds | Also | Millions of appends | Result |
|---|---|--:|---|--:|---|
| `82d243f` | 50,000/s of 48 B | 220 | kills, pauses, partitions | 11.1 | **`NO_SUCH_LOG`** |
| `82d243f` | 12,000/s of 1 KB | 200 | slow disks, slow and lossy links, stops | 2.5 | passed |
| `4d795cc` | 50,000/s of 48 B | 220 | the first run's faults again | 11.1 | passed |
| `4d795cc` | 150,000/s of 24 B | 180 | clocks an hour out; a founder that stays away after the cut, and returns empty | 26.8 | **`EXPIRED`** |
| `ab15cdc` | 150,000/s of 24 B | 180 | those faults again, but the fast clock never sequenced the log that had failed | 26.8 | passed |
| `ab15cdc` | 8,000/s of 1 KB | 200 | so every clock leaps, twice; kills, pauses, partitions, a slow disk and link | 1.7 | passed |

## The check after the work on readers

Someone who wrote none of it checked `929951a`, and then **`9880863`**. **No client on a real machine got a wrong entry or a stale tail.
The simulator found a way to lose an acknowledged batch, which is fixed. Two of the seven recorded runs on `9880863` failed, since reads did not end in time.**

| Found | By | Now |
|---|---|---|
| A full disk kept a sidecar from being written, and the file was closed. Damage to its last write then passed for a tear, with no crash, and a seal missed a committed batch | Seed 3006927 | Fixed |
| A repairer that saw no node up sent a message to the empty name | Seeds 3246699, 4432989, 4447329 | Fixed |
| `migrate` got `INVALID`, "the cluster has 4", while one of five nodes was down | The recorder | Fixed, with a test of its own |
| A read that names no end takes the tail anew at each reconnection. Two that began at position 1.5 million were at 3.0 and 5.2 million when the time ran out | The recorder | Fixed in the clients, in `470fdfe`: see [below](#after-the-last-fix) |

### `verify` and the simulator

| Commit | `verify`'s seeds | Runs, none failed | Millions of appends | Faults | Seals with appends in flight | Simulator's seeds | Failed |
|---|---|--:|--:|--:|--:|--:|--:|
| `929951a` | among 11001–12032 | 29 | 232 | 2,833 | 12,575 | 943,000 | **13** |
| **`9880863`** | among 13001–14030 | 29 | 215 | 2,649 | 8,446 | 355,000 | 0 |

Each run had 8 cores. Of each 29, eight asked for 150,000/s of 1 KB for 60 s, and the rest took ten settings much like those above, one with entries of 40 KB.

Eight of the 13 seeds pass with just the fixes applied to `929951a`: the four above, 4353246, whose cause was not traced, and three in which the simulator waited for a retirement that it had never asked for.
Five more were left open at the time. Other commits take other courses from the same seeds.

- 4275932, 4405110 and 4547635 damage the last write before a crash. In each a seal missed committed batches.
  Such damage [is now noticed](../disk-format.md#a-checksum-in-each-sector).
- 4159280 takes a disk back by 150 ms of writes, and a seal missed committed batches. The system could have known, and [now does](../vouching.md#a-count-that-rested).
- 4180026 has more to retire than its own rate of 1 MiB/s can copy in the 90 s allowed. The test was wrong, and [has been replaced](../simulator.md#two-seeds-with-large-entries).

One more, 4498111, never ended, and its sweep was killed at 32 GB of memory. That was the log itself, on disks that the simulator keeps in memory.
It [packs them now](../simulator.md#two-seeds-with-large-entries). These last three pass on `929951a` with just those changes.

### The recorder, with readers that are behind

It now compares every byte, and also trims, migrates and archives. It has 10 to 40 readers far behind, through every node, some in herds and some with the trim at their heels.
Ten more hold a cursor, take nothing for 75 s or longer, and must go on with no gap or repeat: all 134 such stalls did. It caught ten lies planted in each record, and two bugs planted in
the node: a flipped bit on the way to a reader, and an archive that is not synced.

Both commits had the same seven runs, of 240 to 330 s, with swaps all along: 25 million appends each, and 1,143 and 835 GiB read.

| Cluster | Load | Faults | `929951a` | `9880863` |
|---|---|---|---|---|
| Six machines, secured | 10,000/s of 1 KB | The runbooks: an upgrade from `5a05347`, a swap, a retirement, a new disk, a rollback, the upgrade again | passed | passed |
| Five, secured | 5,000/s, on `etcd` too | Power cut on all, six times; a partition; the clients frozen for 75 s | passed | passed |
| Five, secured, two on `5a05347` | 8,000/s of 1 KB | New certificates and access token; damage; power cuts, a kill, a pause, a partition | passed | passed |
| Six | 15,000/s of 1 KB | Damage under readers; a founder retired; capped disks; power cuts, kills, a one-way cut | passed | **two reads did not end** |
| Five | 12,000/s of 1 KB | All disks at 40 MiB/s for 200 s; damage; a wipe; power cuts | **`INVALID`** | passed |
| Five | 40,000/s of 1 KB | A full disk, damaged meanwhile; a wipe; a stalled disk; a lossy link; a power cut | passed | **read back too slowly** |
| Five nodes on one machine | 2,000/s, on `etcd` too | Archiving to a folder every few seconds; twelve power cuts | passed | passed |

The machines for `9880863` were slower: the recorder took about 400 MB/s from them, and 650 or more from the first ones. On the same machines, in turn, it read 7.6 and 7.7 GiB
in 20 s from `929951a`, and 7.6 and 8.5 from `9880863`. So its readers fell behind the log, which exposed the read without an end. In the other failure its trims were 6.3 million entries behind,
and two of five readers had about a sixth left when their 180 s were up. That range then read the same through both nodes and a third. Neither run was repeated on that commit.

The secured cluster was made from [the documents](../../docs/production.md) and `install.sh`, run on each machine with stand-ins for ssh and systemd. No command needed changing. Through the runbooks the worst latency of an append
was 1.2 s, and 1.9 s on the slower machines, with the recorder's own link full.

### After the last fix

Another reader repeated the two failed runs on `470fdfe`, once each, with the faults rebuilt from the first ones' logs. Both passed: 14.6 million appends, and 456 GiB compared.
But these machines were twice as fast, and `929951a` had passed at that speed too. So the evidence for the fix is its test, which hangs without it.

The suite then found that a scenario test about slow links had been failing since `24f3430`, which only changed what the dice gave it. The gap was real, and is closed in `af338c0`:
see [slow machines](../failure-detection.md#short-chokes).

A third reader checked that commit. Four runs of `verify` passed, with 23 million appends and 355 faults, and so did one sweep of 15,000 seeds. **The other sweep failed:**

    go -C test test ./sim -run TestSeeds -seed 2933039121

All nodes lost power before a new segment had a sidecar. Bits then flipped on one replica before it had opened its copy again. It took the damage for a tear, was vouched for, and reported
a tail of 0 while the only other holder was cut off. The guarantees listed that as an exception, and three of the seeds above are the same.
All four pass since [each sector has a checksum](../disk-format.md#a-checksum-in-each-sector).
The sweep was stopped at its time limit without a summary, some time after its 8,812th seed.

#### With a checksum in each sector

A fourth reader checked `b4d7454`, and then **`dc9cf6f`**, after the last fix. **On that commit nothing failed, and every run finished.**

| Commit | Simulator's seeds | Failed | `verify`'s runs, none failed | Millions of appends | Faults | Recorded runs, none failed | Millions of appends |
|---|---|--:|--:|--:|--:|--:|--:|
| `b4d7454` | 480,000 from 20000000 | **2** | 16 | 139 | 1,874 | 4 | 9.7 |
| `dc9f62d` | 800,000 from 30000000 | 0 | | | | | |
| **`dc9cf6f`** | 600,000 from 40000000 | 0 | 30 | 223 | 3,354 | 4 | 30.6 |

Seed 20128926 needs 238 s at its own copying rate, and passes with just [the repairers' new limit](../simulator.md#two-seeds-with-large-entries). In 20427766 a disk went back by 345 ms of writes, its only witness in reach
had been killed meanwhile, and a seal missed committed batches. The guarantees leave that out. With [the change to the count](../vouching.md#a-count-that-rested) the seed takes another course, so its passing proves nothing.
The cause was then traced. The witness had heard the newer count at 472 ms, was due to save it at 685, and was killed at 652. With the change switched on at 200 ms of that seed, it has saved a newer count by 386.

| Recorded on separate machines, for 230 to 270 s | Load | `b4d7454` | `dc9cf6f` |
|---|---|---|---|
| An upgrade from `c2c3192`, with four power cuts on the way; old copies damaged and repaired; the old build refuses a folder; a wipe | 8,000/s of 1 KB | passed | passed |
| The way back, a disk at a time, with a power cut | 8,000/s of 1 KB | passed | |
| Three times: one of three nodes is down, the others lose power, one has its last writes spoilt and the other stays away | 3,000/s of 512 B | passed | passed |
| A pause, a one-way cut, a full disk, a wipe, a kill; three power cuts on all, and a founder never returns | 20,000/s of 1 KB | passed | passed |
| The sequencer and the store's leader frozen; pauses of 30 to 90 ms; a one-way cut; a lossy link; an older disk; a power cut | 100,000/s of 64 B | | passed |

In the third, the logs waited for the node that was away. **`c2c3192` had the same faults beside `b4d7454`, and lost acknowledged entries**: the recorder counted 1,179 violations.
In the first upgrade a slip in the script kept the wiped node down for 87 s.

On the simulated disk, 64,000 crashes at random operations gave no false *damaged*, and damage after each gave no silent loss. Reading the code found three claims that went too far, and the documents now say less:
a sector from the same place in another copy passes for a tear, so does damage to a copy in the old format, and a damaged file can be recycled after a restart.

| Changed test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Four that flipped a bit for a tear, `FuzzRecovery`, and the search for an entry in `e2e` | Yes, for the new format | Yes. Twelve bugs were planted in both commits, and the four catch what they did. The fuzzer excuses less |
| `TestCloseProvesTheLastGroup`, at first left alone | It could no longer fail | Yes: it fails again without the sidecar |
| The repairers' 90 s | Yes: the plan's rate could forbid it | Yes, unless the rate alone takes over 70 s. Repairers that are 30% slow, or copy half as much again, still fail |
| The runbook for a lost majority, which now vouches | Yes: on `c2c3192` it fails if the two nodes stop 4 s apart | It asks for the same results, and passes with that gap |

### What this check does not cover

- 150,000/s of 1 KB for more than a minute or so, or on separate machines. Nor how long any pause is, 60,000 connections, or more than seven nodes.
- A missing sync of a copy: these machines keep direct writes through a cut of power. Only the simulator shows that, or tears a write.
- Real ssh and systemd, and so the unit's restrictions. An archive in S3, or in a folder that machines share. An upgrade of the etcd loglet's members in turn.
- Restores, accepted losses, attacks on access control, the config database, HTTP and Python: they have scenario tests in the suite, and were not run here.
- Clocks that leap, which the check before had; an operator's own etcd; and, outside the simulator, more writers than a log remembers.
