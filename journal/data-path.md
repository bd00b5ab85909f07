# Where an append's time goes

- **Question.** Why did an append take 4.4 ms, on a disk that syncs in a third of a millisecond?
- **Answer.** Mostly because of system calls and waking threads, and not copying. So the work was to wake fewer.
- **Status.** The changes to entries, timers and frames stand. [One flow window](flow-window.md) has replaced the count of batches in flight, and the Go client now has [a transport of its own](direct-transport.md). A later attempt [to win back CPU](#winning-back-the-calm-path) took 2 to 3% off the nodes. [The release](#on-32-cores) is level with `7b2e298` at peak, within the noise.
- **Commits.** Before is `a836454`. The changes are `94d6eac`, `56b660e`, `3092050` and `1224977`, and later `6582afd` and `54c7d61`. Raw system calls are `f11f683`, and were not kept.

**The problem.** The first whole version already held 150,000 appends a second, at a median of 4.4 ms on a busy machine, against a
disk that syncs in a third of a millisecond. These are single runs of a few seconds that guided the work;
[docs/performance.md](../docs/performance.md) has the repeated ones.

## What the profile said

Not what was expected. Copying and checksums were 18% of the sequencer's node. System calls were 38%, and the scheduler most of the
rest: on these virtual machines waking a thread costs tens of microseconds. So the work was to wake fewer.

| Change | Why |
|---|---|
| Entries keep their protobuf framing from the client to the disk and back | No allocation or copy for each entry, in either direction |
| One runtime timer for all of a loop's | Every call has a timeout, and arming one can wake a thread |
| A small frame is written by its sender, if the link is idle | An acknowledgement no longer wakes the link's goroutine. It is rationed, so a busy node still gathers frames |
| The standby reads every 25 ms, not 5 | Its polling is a steady cost on two nodes. It stops resting when a handover wants it |
| 64 MiB of untouched ballast | The live heap is small, so the collector ran several times a second |

Together, on one quiet 8-core machine, before and after:

| Case | Before | After |
|---|---|---|
| 150,000/s: p50, p99, p99.9 | 1.62, 12.5, 17.9 ms | 1.57, 2.4, 4.1 ms |
| The nodes' cores at that rate | 2.03 | 1.93 |
| As fast as it goes | 1,030,000/s | 1,145,000/s |
| 1,000/s: p50, and cores | 0.77 ms, 1.32 | 0.82 ms, 1.19 |

They were not measured one by one. The gain is in the tail and the ceiling. **The light case did not move**, which is what three of
the five were meant for.

## How many batches in flight

With timers in the code, on a quiet 32-core machine at 150,000 a second:

| Small batches in flight | Batches a second | Commit, p50 | Latency, p50 | p99 |
|---|---|---|---|---|
| 1, and another each millisecond | 984 | 0.91 ms | 2.96 ms | 5.09 ms |
| 1, and another each half millisecond | 1,197 | 0.93 ms | 2.57 ms | 4.42 ms |
| **2, and another each millisecond** | 1,826 | 0.93 ms | 2.41 ms | 4.79 ms |
| 6 | 1,816 | 1.20 ms | 2.41 ms | 4.49 ms |

More than two only moves the queue from the sequencer to the disk. One saves about a tenth of the CPU (1.77 against 1.93 cores on
the 8-core machine), but with 12 readers there it raised p99 from 3.4 to 5.0 ms, and the latency matters more. The extra batch for each millisecond is for slow links.

- **Huge pages for small writes** changed nothing: 176 against 164 µs a write.
- **The client sent in bunches.** It allowed four requests out, and answers come several at once, so it sent one large request and three
  tiny ones and then stalled. Spacing them by 0.3 to 0.5 ms cut the time that a request spent in the node beyond its commit from 0.55 ms to 0.2 to 0.35.

## What is left

At 1,000 a second on the 32-core machine the latency is 1.2 ms: 0.3 in the write and the sync, 0.27 in the round trip to the replicas, and
0.6 outside the sequencer. A gRPC client against a server that does nothing takes 0.4 ms there. So a median of 0.5 ms is out of reach while
clients speak gRPC through grpc-go, whatever the log does.

## Winning back the calm path

With twelve writers and twelve readers at 150,000 a second, on a quiet machine of 32 cores, the nodes used 7.5 to 7.8 cores where `7b2e298` had used 6.6.
**The work below had six cores of a busy machine, so it could not run that load.** Unless a row says otherwise it ran twelve writers and twelve readers at 36,000 a second, on a shared disk.
The six cores were then nearly full. And the system paces itself: a step that gets cheaper is taken more often, so a saving shows partly as lower latency.

### The bisection found no single commit

Each build ran its own nodes and its own load for 3 s, by turns, four times.

| Build | What came with it, or before it | The nodes' cores | Thread switches a second, median |
|---|---|---|---|
| `7b2e298` | | 3.53, 3.12, 3.12, 3.50 | 77,000 |
| `4528cff` | The prepared successor, witnesses, read classes | 3.61, 3.49, 3.41, 3.58 | 83,000 |
| `9d076ff` | Pollers, and the readers' tree | 3.47, 3.20, 3.21, 3.41 | 77,000 |
| `07eadde` | Relaying | 3.46, 3.13, 3.25, 3.42 | 74,000 |
| `ecda4c8` | | 3.42, 3.23, 2.36, 3.45 | 78,000 |
| `4b7353d` | One flow window | 3.56, 3.18, 3.24, 3.37 | 76,000 |
| `969ebed` | | 3.56, 3.56, 3.58, 3.49 | 78,000 |
| `d2d63fc` | Heartbeats between all pairs | 3.60, 3.48, 3.63, 3.62 | 80,000 |
| `3c2e90d` | Stripes | 3.56, 3.55, 3.52, 3.55 | 81,000 |
| `91628fe` | | 3.46, 3.45, 3.47, 3.46 | 74,000 |
| `4607039` | The three changes below | 3.24, 3.28, 3.30, 3.30 | 66,000 |

One build differs from run to run by as much as the loss that we looked for. The medians rise by 7% between `4b7353d` and `969ebed`, but the first and the last round show no such step, so we do not believe it.
One pair of runs without readers, at 40,000 a second, shows a part of the loss that is not noise. The two nodes that hold no copy used 0.01 cores each in `7b2e298`, and 0.20 and 0.12 in `91628fe`.
They now send heartbeats, and one follows the log as its standby.

### The result

Twenty more pairs of runs, of 2 s each, compared `91628fe` with `4607039`. In the median the nodes used **3.43 cores before and 3.25 after**, and switched threads 67,000 and 58,000 times a second.
The median latency was 3.2 ms in both, and the p99 6.7. But **the load generator rose from 1.17 cores to 1.33**, so the sum hardly moved. It may only have taken the cores that came free, or the cost of waking it may have moved to it.
These runs cannot tell which. Whether the gap to `7b2e298` is closed on 32 cores was not measured here, and 5% would be about a third of it.

### What was tried

To get below that noise, a scratch build switched one change on and off every 0.4 s within a run. Each figure is one run: the median change in the nodes' CPU over ten or twelve pairs of such periods.
Five runs that switched nothing gave from 0 to −1.2%.

| Change | The nodes' CPU | Kept |
|---|---|---|
| Short socket calls do not tell Go's scheduler, so they wake neither its monitor nor a third thread | −2.7, −1.1, −3.0, −3.1, −2.2%. With 4 writers and 6 readers −3.0%, and with 2,000 writers and none −1.1% | No (`f11f683`). Threads switched 10 to 17% less often, but it took raw system calls in every node and client, which the race detector cannot follow |
| Small batches are at least 0.6 ms apart, not 0.3 | −2.7, −2.0, −0.9%. At 150,000 a second without readers −3.6, −3.1% | Yes. The median latency moved by −0.04 to +0.09 ms, and the p99 by −0.3 to +0.8 |
| A wait on the loop allocates less | Not measured alone. Waits were about 2.5% of a profile | Yes |
| Small batches are 1 ms apart | −3.9%, and −5.3% without readers | No: the p99 rose by 0.4 ms in both |
| A node asks for a heavy log's commit point at most once a millisecond | −2.3, −2.7%, and −5.8% with 4 writers and 6 readers | No: it is a new timer, and readers wait for it. **It is the next thing to try** |
| That, and batches 0.6 ms apart | −3.2, −7.2, −6.8%, and −10.8% with 4 writers and 6 readers | |
| A gateway's submissions are 0.6 ms apart, with 2,000 writers | −0.8, −1.0% | No |
| A client's requests are 0.6 ms apart | −0.8% | No |
| Every small frame is written by its sender, with no ration | 0, +0.5% | No |
| Heartbeats every 20 ms, only to learn their cost | −2.4, −1.3% | No |
| Stripes of a quarter of the size, which makes as many calls as at peak. Then twice that | +1.6%. Then −2.3% | No |

Some of the early runs were at 30,000 or 40,000 a second, and one of each of five rows had its data in memory. The profile is flat: no function of ours takes more than about 1% by itself, and the rest is system calls and waking threads.

- **`54c7d61` claims 7%, which is wrong.** The scratch build's switch for the spacing also turned on the pacing of the commit point, since one's name was part of the other's. The table has the figures apart.
- The spacing was first raised for all streams, also those that are queueing. `TestReadersThatAreBehindTakeOnlyWhatTheAppendsLeave` then had an append of 206 ms, against its limit of 200. So it is only a floor, and
  that scenario's twelve seeds give exactly what they gave before. **Four of those twelve fail with or without it**: one of the readers gets nothing for three seconds. The test's own seed passes. That has not been looked into.
- The totals above include the raw system calls, which were then taken out. So about half of that gain is left.

### On 32 cores

`c26daf9` and `7b2e298` ran by turns on a quiet machine, three times each.

| | `7b2e298` | `c26daf9` |
|---|---|---|
| Twelve writers and twelve readers at 150,000 a second: p99, ms | 6.5, 6.6, 5.9 | 6.7, 6.3, 6.2 |
| The readers' lag p99, ms | 7.4, 7.5, 6.7 | 13, 8.7, 8.6 |
| The nodes' CPU for an append, µs | 43, 45, 45 | 50, 50, 48 |
| Maximum throughput, in thousands a second | 751, 796, 715 | **558, 619, 471** |

The p99 is level, and the CPU is 12% higher. **Maximum throughput was a quarter lower.** A build from the middle of this work had 658, 703 and 426 against 697, 702 and 460.
But on another machine, `91628fe` had 520 and 458, `2219e7d` 430 and 456, and `b4ed3ab` 469, 424 and 473. So neither the pace nor the readers' new limit clearly explains it.

**The cause was older than any of those builds.** A copy encodes a group and then writes it, one at a time, so the time to encode comes straight off the throughput. Profiles of 9 s at about 500,000 a second had 8.1 s of encoding
in `7b2e298`, and 12.3 s now. The difference was [the directory for lookups](lookups.md): it finds each entry from the one before, in memory that was not in the cache, and so waited for memory once for each entry.
`d21c9d5` copies the batch into its frame first, which reads it in one sweep, and encoding then took 7.5 s. In two rounds by turns, `7b2e298` had 600 and 535 thousand a second, the build before 524 and 580, and that one 557 and 663.
To encode the next group during a write would gain more, and was not built: a frame says how far the file was synced before it.

`8bca06a` then ran by turns with `7b2e298` on that machine, which is not the one of the table above.

| | `7b2e298` | `8bca06a` |
|---|---|---|
| At 150,000 a second: p99; p99.9, ms | 4.9, 5.7, 7.5; 24, 18, 25 | 5.1, 6.0, 5.7; 7.3, 11, 11 |
| The nodes' CPU for an append; the load's, µs | 54, 56, 53; 38, 40, 39 | 53, 54, 53; **44, 45, 44** |
| Maximum throughput, in thousands a second | 536, 496, 597 | 536, 525, **470** |
| The nodes' CPU for an append at that rate, µs | 7.9, 7.5, 6.8 | **12, 13, 13** |

This disk takes 1.3 to 1.7 GB/s, which limits both builds, so a faster one may show a gap again. And the CPU at peak may be level only on this kind of processor, since nothing that changed should have saved 12%.
