# One flow window

- **Question.** When may a client, a gateway or a sequencer send its next message?
- **Answer.** All three ask one window, which spaces small messages by time and bounds the bytes in flight. Polling connections before parking did not pay.
- **Status.** It stands.
- **Commits.** The window is `4b7353d`, and the three rules before it are in `4528cff`. Polling is `298a60e`, which was not kept.

## The problem

Each of the three had its own rule: two or three small messages in flight, then one for each 0.3 to 1 ms, up to a count of 8 or 16. With 10 ms added to every fsync, a client
used up its 16 requests in 6 ms, and then stood still until the first answer or until 256 KiB had gathered. The gateway and the sequencer did the same behind it. A gateway on the
sequencer's own node also paced calls that cost nothing.

## The rule

Two messages may always be in flight. Beyond that, a message that is not full waits until a fixed spacing has passed since the last, plus a 32nd of the age of the oldest.
So a slow disk adds under a millisecond of waiting, and a stream that is stalled for a second has about 150 messages in flight. A timer sends what is held if nothing else wakes the stream.
The sequencer's spacing has since been given [a floor of 0.6 ms](data-path.md#winning-back-the-calm-path).

## Measurements

Five nodes and the load shared one 32-core machine and its one disk, at 150,000 appends a second of 1 KB unless it says otherwise. Old and new ran by turns, three times each, and every run is listed, in milliseconds.
The runs are 3 to 5 s long, and the host was contended in all but the first: a write and its fsync took 0.6 to 0.9 ms at the median. The load of the first three rows used the new client on both sides.

| Case | Three rules | One window |
|---|---|---|
| One writer: p50 | 2.86, 4.55, 4.74 | 2.24, 3.27, 3.54 |
| One writer: p99 | 4.8, 8.2, 11.5 | 3.7, 6.0, 5.7 |
| 32 uneven writers and a reader: p50 | 4.26, 6.76, 5.80 | **6.44**, 4.50, 4.78 |
| The cores for that | 4.7, 4.5, 4.8 | 4.6, **5.6, 5.0** |
| 10 ms added to every fsync, with 12 readers: the worst append of a calm window, median | 962, 118, 107 | 74, 83, 115 |

Other settings, on the new build with one writer (p50, and cores):

| Setting | p50 | Cores |
|---|---|---|
| **The client spaces by 0.4 ms, and the sequencer by 0.3** | 2.24, 3.27, 3.54 | 2.6, 2.8, 2.8 |
| 0.3 and 0.2 | 3.13, 2.30, 2.91 | 2.8, 2.7, 2.8 |
| 0.2 and 0.1 | 3.35, 2.21, 3.28 | 3.0, 2.7, 2.9 |
| 0.3 and 0.2, with four threads in each process | 2.97, 2.86, 3.83 | 2.8, 2.7, 2.7 |
| 0.3 and 0.2, polling a peer's connection for up to 0.5 ms | 3.27, 3.15, 4.70 | 4.1, 4.0, 3.6 |

The spacings cannot be told apart, so the cheapest stayed. Polling cost more than a core and gained nothing.

## Slow fsyncs

With the data in memory and 10 ms added to each fsync, on a busy machine, a swap still cost 70 ms where a calm window's worst append took 32. The backlog of a swap is 3 MB there, and it met four slow starts in a row:
each of the three windows began again at 2 MiB, and the new copy wrote at most 1 MiB at once until its large buffer had been made. A window now stays open when its stream was being answered promptly, and a busy segment
has its buffer made in advance. The swap then took 50 ms against 30. A frozen sequencer went from 114 ms to 95, and to 77 once the standby invited appends while it sealed. Each figure is the median of one run of 3 to 10 events.

The median append there takes 25 ms, and the p99 47. A write of 2 MB with its fsync took 13.5 ms, and an append waits for one and a half of them. **The aims of 16 and 25 ms are missed**, and so is one added fsync for a swap.

### The standing backlog

One run of three with slow fsyncs had kept a backlog of 1.3 s. Five more runs of 15 swaps, on a machine with a load average near 70, showed it once: appends waited up to 4.4 s, and the backlog began to drain as the swaps ended.
**The disk rig has almost no room above that load.** The figures below are from three rounds at a load average of about 100, so only their proportions mean anything.

| With 10 ms added to each fsync | MB/s, or thousands of 1 KB appends a second |
|---|---|
| A plain program that writes 8 MiB and syncs, on each of three rigs at once | 176 to 288 |
| An overloaded log, in the seconds before its swaps began, leaving out the first | 103 to 206 |
| The same, with a swap about every second | 83 to 180 |
| The benchmark's load | 150 |

A copy writes at most 8 MiB between two fsyncs, so the first row is the ceiling. A log that has a backlog loses about another fifth to a swap each second, probably because each swap drains a full window and then opens it again from 2 MiB.
What is left is about the offered load, and a backlog that one hiccup has made then stays. Nothing was changed: the window closes there on purpose, since a slow answer may mean a saturated link.
The run of 1.3 s itself cannot be examined again, so this is its likely cause and no proof.

A second look bore that out. It had one writer of 16 KiB entries and no readers, the data in memory, and a swap about every second. A longer fsync stood in for a rig with less room.

| Added to each fsync | Maximum throughput, calm and with swaps, MB/s | Offered | A tenth of a second's worst latency, median |
|---|---|---|---|
| 10 ms | 281 and 255; 319 and 297 | 150 | 39 to 42 ms calm, and 41 to 53 with swaps |
| 35 ms | 113 and 94; 120 and 94 | 105 | 83 to 157 ms calm. With swaps it grew steadily, to 719 in 12 s |

So a backlog stands exactly when the load is more than the disk takes between the pauses. At 35 ms a swap paused the log for about 150, which is most of the fifth that is lost. The slow start that was suspected is not it, and nothing was kept:

| Tried, once or twice each | At 35 ms | At 10 ms |
|---|---|---|
| After a handover, a window keeps what it was answered in the last 100 ms | 118 and 96; 125 and 93 | 302 and 281 |
| The sequencer's window is 16 MiB and a gateway's 20, not 12 and 16 | 124 and 94 | 281 and 267 |
| They are 18 and 20, and a stream's budget is 20 and not 12 | 135 and 98 | 331 and 329 |
| A fast stream's window is what drains in 200 ms | 120 and 90 | |

## What is left

I had expected waking threads to be the limit. On this machine it was the disk. Of a median of 2.2 ms, a replica took 1.14 from a batch's arrival to its fsync, which is two writes
of 0.59: one that is already running, and the batch's own. The round trip to the replicas took 0.33, and the client's hop 0.4. With the data in memory, on another machine, the median was 1.2 to 1.5 ms, spread
evenly over four hops of 0.2 ms and the spacing. **A median of 1.0 ms is missed.**

Two writes in flight on one file would save up to half of the replica's time. That was not built: recovery takes only a copy's last write for possibly torn, and every other damage for a lost entry.
