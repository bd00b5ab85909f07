# Many logs

- **Question.** One lost node calls for a thousand handovers at once. How does the cluster get through them?
- **Answer.** Handovers wait in line, abandoned disk work is dropped, a disk is judged only by its system calls, and long visits give the loop back.
- **Status.** It stands. [Idle logs now rest](#resting-logs), and [some work](#what-is-left) still grows with the number of logs.
- **Commits.** The line and the disk are `189ca4c9`, the leases and the pace of retries `6bcb3c55` and `9ca36376`, and the simulator's processor time `7563545f`. Further visits went in `f7c17b29`, `2675c27f`, `7f4397d4` and `9b9b3e9c`.

**The problem** is [a storm that fed itself](bugs/handover-storm.md). Each defense of a single log, such as a timeout, a retry or leaving a slow disk, made more work just when the cause was too much work.
The simulator could not show it, since work took no time there.

## The design

| What fed the storm | Now |
|---|---|
| All handovers started at once, and timed out together | A handover takes a slot. It starts while fewer than 24 are taken if its log has stopped while in use, 16 if it is pressing otherwise, and 8 if it is routine. Each of the three lines always has one slot, so none starves |
| Every waiting log asked its dead sequencer, and etcd, again and again | The more of a node's logs are retrying, the longer each pauses, up to a second |
| Files for abandoned attempts were created in the appends' queue, and then deleted | Preparations have their own queue, and carry their caller's timeout. One that has been deleted or has timed out by its turn costs no system call |
| Time in that queue, and waiting for the loop, passed for a hung disk | A stopwatch runs around the system calls alone |
| Each release of a file walked all open files | Only idle files are listed |
| Reviews, routes, drains and reports visited every log in one step | They give the loop back after every 64 or 128 logs |
| A status report started a task for every log, and asked each log's replicas | A sequencer asks once for each set of replicas |
| Each count copied the extents of all open copies on the loop, which was 4% of a node's time with 2,000 logs | Only the changed ones are copied |

A slot has a lease of 250 ms, or a few handovers that wait for a timeout would hold up all the others.
**A fixed lease failed.** On a node whose loop was full, every handover outlasted its lease and let another start, so there was no bound when it was needed.
The lease is now renewed while the loop runs late, and doubles for every eight handovers that are overdue.

Only the bound has been measured by itself. In `TestAStormOfHandoversEnds`, 300 logs lose their sequencer while each step of a loop takes 0.2 ms.
All serve after 16 s of simulated time. With every other change but no bound, they have not after 30 s.

## Figures

`bin/manylogs` ran five nodes and their clients on four cores of a busy virtual machine, with data on a tmpfs, under 500 appends a second spread by Zipf. It hurts the node with the most sequencers,
and then appends to every log at once. The times are until the last log had answered. The faults of one column followed each other on one cluster, except with `110b5a70`, which was given 40 s and then a new cluster.
Each figure is one run. Every run with the fix read all acknowledged entries back, and no append failed. The collapsed clusters were not read back.

| | `110b5a70`, 1,000 logs | With the fix, 1,000 | `110b5a70`, 2,000 | `9ca36376`, 2,000 | With the fix, 2,000 |
|---|---|---|---|---|---|
| Kill | 3.6 s | 0.7 s | **1,497 served** | 2.7 s | 1.5 s |
| Freeze | 0.8 s, and then **`status` did not answer** | 3.8 s | Not run | 3.6 s | 3.1 s |
| Graceful restart | Not run | 2.1 s | **203 served** | 4.1 s | 3.5 s |
| Restart of all | **510 served** | 9.2 s | Not run | 10.3 s | 11.1 s |

Simulator tests shared the cores during the run of 1,000 with the fix. On the machine's disk, 1,000 logs served 8.7 s after a kill, 1.5 s after a freeze, 1.8 s after a graceful restart, and 8.3 s after all nodes were killed.
Why that kill took so long was not found out.

For the scrapes, every node was asked for `/metrics` and `/v1/status`, again and again with a pause of a second. `110b5a70` did not get that far: with 5,000 logs and no fault,
only 4,255 had answered their first append after 40 s.

| | 5,000 logs | 10,000, at `f7c17b29` |
|---|---|---|
| Handovers | 0 | 0 |
| `/metrics`, p50 | 1.1 s | 6 s, at which it gives up on the status report |
| An append's p99, before and during | 71 and 261 ms | 380 and 1,063 ms |

## Ten thousand logs

With 10,000 logs on four cores, one append to each at once, with no fault, caused 8,300 handovers, and all had served after 78 s. With 5,000 logs the same burst took 2 s.
A dump of the goroutines showed [thousands of files waiting to be reopened, four at a time](bugs/reopening-passes-for-stall.md). These are single runs on six cores of a busy machine, with data on a tmpfs.

| | Four at a time | 64 at a time |
|---|---|---|
| The burst: all served | 7.7 s | 3.0 s |
| Its handovers | About 760 | 9 |
| An append's p50 and p99 just afterwards | 145 and 663 ms | 18 and 103 ms |
| A kill and another burst: all served | Not after about 70 s, when the run was ended | 23 s |
| Seals that then found two replicas silent or more | 1,350 by then | 107 |

The second run read all 82,139 acknowledged entries back. It differs in two more ways, which were not measured apart. It has running totals in place of two visits of every log: the deduplication tables,
which were added up every 50 ms for 5% of a node's time, and each node's sequencers. And, for the experiment only, `create` did not read every chain from etcd, which made 167 logs a second instead of 41.

The same queue may explain the kill that took 8.7 s on a real disk, but that was not shown. Three more such kills, before this change, took 0.7, 1.6 and 1.6 s.

## Resting logs

Profiles with 4,000 logs named three costs. Reviews were 32% of an idle node's time, encoding the extents was 20% under load, and the manifest was 42% while logs were being made.

| Change | Commit | What it gained |
|---|---|---|
| The witness keeps the extents encoded, and patches those that change. Each record is still the same whole CBOR map, so older releases read it and rollback is judged as before | `f733a3d2` | A count of 6,000 copies takes 0.085 ms to encode, where it took 1.18 ms |
| A beat reviews only the logs that are awake, and 128 others in turn. The manifest and the settling of extents skip a beat in which nothing has changed | `710e62b3`, `2aa1b43d` | The idle figure below. These were not measured apart |
| A deduplication table's blocks of writers start at one, and not at 32 | `737a8178` | Those blocks were 14% of the heap with 4,000 logs |
| The manifest is merged in order of ID, and a sync waits for a watch that is advancing | `fe2f2517` | The rate of creation below. These were not measured apart |

These are single runs with 3,000 logs, on four cores and a tmpfs. The machine's load average was over 100, so only the processor time and the heap are worth much. `318b4d9e` is from before the data path was replaced, and its run was cut short before it read back.

| | `318b4d9e` | `9baa83e7` | With these changes |
|---|---|---|---|
| An idle node, % of a core | 14.2 | 12.3 | 2.6 |
| A node's live heap, MB | 68 | 81 | 66 |
| Logs made in a second | 53 | 84 | 145 |
| A node at 500 appends a second, % of a core | 65 | 56 | 43 |
| A kill: all served | 5.2 s | 5.0 s | 3.3 s |

With 10,000 logs at `2faddddf`, an idle node took 6.1% of a core, against a target of 5%. `status` and `/metrics` took 4 s each while all five nodes were asked for both, against 300 and 100 ms.
**After a kill, only 5,969 logs had served within two minutes**, and that run was not read back. Handovers went on at 15 to 40 a second, and over the whole run half of them blamed a replica that had dropped out. No earlier build was run that way on that machine.

What failed:

- **Passing over the resting logs in the sweep** (`710e62b3`). Asking each whether it was in use cost cache misses worth 3.5% of a core with 10,000 logs. A list of the awake ones replaced that.
- **Letting new logs share a save of the manifest** (`fe2f2517`, withdrawn in `13b58e40`). It made 10,000 logs at 151 a second. The guess was that a new log's copies say all that a restore needs.
  But a restore that lacks a machine does not go on by itself with a log that no manifest names, and the delay stretched that window to 100 µs for each log in the cluster. The manifest has to become a file that is appended to.
- **Saving only the changed extents** was not tried. It needs a new format, and a record would no longer stand alone. Copying and writing whole records was still 13% of a loaded node's time with 10,000 logs, on a tmpfs.

## What is left

- **Overload still causes needless handovers.** The kill under [Ten thousand logs](#ten-thousand-logs) took 116 s to end, and 9,054 handovers. About 2,300 of them blamed a failed loglet, a lagging replica or a lack of progress, and not the lost node.
  The timeouts stretch with slow fsyncs, but not with a long wait for the loop or for a turn at the disk.
- Each count still writes every extent, and each new log has every node write its whole manifest.
- `Endpoint.Broken` visits every call that is out each time that a link fails: 7% of the nodes' time just after a kill with 10,000 logs.
- A few steps of the loop still visit all of a node's logs. They list a gateway's failed reads, list the copies that are exposed by an absent node, and sort the manifest and the unsettled extents.
- Sequencers do not spread out again. After three faults one node had 819 of 2,000, so each fault enlarges the next.
