# Where an append's time goes

- **Question.** Why did an append take 4.4 ms, on a disk that syncs in a third of a millisecond?
- **Answer.** Mostly because of system calls and waking threads, and not copying. So the work was to wake fewer.
- **Status.** The changes to entries, timers and frames stand. [One flow window](flow-window.md) has replaced the count of batches in flight, and the Go client now has [a transport of its own](direct-transport.md).
- **Commits.** Before is `a836454`. The changes are `94d6eac`, `56b660e`, `3092050` and `1224977`.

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
