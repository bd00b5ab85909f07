# The sequencer's share of an append

- **Question.** At the headline's peak the sequencer's loop was 80% full, so after a pause the cluster served barely more than arrived. What must the loop do for each append, and what can others do?
- **Answer.** It must decide, copy and remember, which takes 0.5 µs with warm caches and 0.8 on a node. Gateways hash the entries, the mesh's goroutines unpack and check submissions, and small writes are made after the loop has been let go. What is left is mostly paid for each batch and each message.
- **Status.** It stands. It takes about a quarter off the loop, and little off the nodes' processor time. At the headline's peak the loop was still over 60% full on noisy hosts, against a target of 50, and no quiet host has run it. Deciding was not split from replicating.
- **Commits.** "dedup: look a writer up once for an append", "sequencer: take submissions in columns, and prepare them before the loop" and "mesh: write small frames after letting go of the loop".

## The problem

[Two rounds of tuning](busy-loop.md) had left 4.4 µs of the 6.7 that an append may take. A review by a model found that no change of threads or waits helped: ticking threads for the mesh and the pollers, and shorter waits, all made the latency worse. It inferred that the loop did too much. A profile showed what it did:

- It decoded each submission from CBOR and varints, read every entry to check it, and read every entry again to hash it.
- It hashed a writer's ID nine times. The draft had an index of its own, and a commit searched both. A map counted each principal's uncommitted records, which only a nearly full table needs.
- It made the mesh's small writes, at about 15 µs each. Once it was 75% full it woke a goroutine for each instead. So any time that was saved would have been spent on writes again.

## The roofline

One core moves about 9 GB a second to and from the shared cache, which is 7 ns for a line of 64 bytes if the misses overlap.

| For an append of 1 KB | Lines | Bound, ns | Measured |
|---|--:|--:|--:|
| Decide: the record, a slot of the index, the writer, its pending decisions | 10 | 70 | 161 |
| Encode: read the entry, write it, and checksum it at 20 GB a second | 34 | 290 | 163, from a warm cache |
| Commit: the head, the pending decisions, the writer, two neighbours in its list | 9 | 65 | 150 |
| Answer | 1 | 7 | 5 |
| **The loop** | **54** | **430** | **480** |
| Off the loop: unpacking and checking; the gateway's packing | | | 100; 69 |
| The standby's loop | | | 235 |

`go test ./internal/log/sequencer -run '^$' -bench Append` gives the last column, with 60,000 writers that have left the caches. It runs on one core, so the entries are warmer than on a node.
The table alone (`-bench ManyWriters` in package dedup, which also encodes a batch) went from 1,030–1,410 ns to 710–810 on a busy machine.

## The design

**One lookup.** A writer points to its uncommitted decisions, and the draft lists the decisions in order. So a commit follows pointers. The writer's lines are still touched twice, some milliseconds apart.
To touch them once, the table would have to run ahead of the commit point. It would then need an undo log for ticks, forgetting and shedding, and a standby could not be given it meanwhile. That would save 0.1 µs, and was not built.

**Columns.** [A submission](../internal/log/sequencer/submitform.go) has fixed-width columns, and leaves out those that are all zeros. Each column has an ID and a size, so tags for each entry, or tokens that span several numbers, are new IDs.
The method kept its name, since the first byte tells the two forms apart. [One file](../internal/log/sequencer/submitv3.go) speaks the form of 0.2.1 until cluster version 5, and is checked against bytes that 0.2.1 made.

**Unpacking before the loop.** The goroutine that reads a request makes its records and checks them. That adds no hand-off, which is what had made [an encoding thread](busy-loop.md#each-changes-own-gain) lose.

**Writing after the loop.** Whoever posts to an idle loop runs it. That goroutine now [lets go of the loop](../loop/aside.go), and then makes the writes. If the loop finds no rest in 100 µs, one worker gets them all. The mesh's busy mode is gone.

## What it gained

`switchyard_loop_seconds_total` is new, and the benchmarks print it as `loop_pct`. It counts the time in which the loop had work and no core.

On four busy cores, a scratch build had four gateways make up the appends of 60,000 writers, with five nodes, no TLS and data in memory. The builds ran by turns.

| The sequencer's loop, % | Before | After |
|---|---|---|
| 100,000 a second | 34, 52, 46 | 28, 38, 33 |
| 150,000 a second | 56, 38, 57 | 39, 37, 44 |
| The nodes' cores at 150,000 | 2.8, 2.0, 2.9 | 2.8, 2.6, 3.0 |

So the work moved, and the nodes do no less of it. In a profile of that load the loop took 2.7 µs an append: 0.8 for the table and the encoding, and the rest for batches and messages, spread evenly over the quorum loglet, the disk, CBOR and the clock.

### At full size

The headline ran on 32 cores of a noisy host, with TLS and the rule with witnesses, and with light clients still on the sequencer's node. The old build's loop was 83% full, but its host withheld two cores, and its latencies say nothing.
The new build switched its waits within one run. These are medians of four periods of 1.5 s each.

| Variant | The loop, % | The nodes' µs | p50, ms | p99 |
|---|--:|--:|--:|--:|
| As built | 65 | 92 | 23 | 98 |
| Never busy, so batches are 0.6 ms apart | 64 | 92 | 25 | 56 |
| Always busy: 1.5 ms apart | 62 | 92 | 24 | 72 |
| That, with batches 1 ms apart; 2.2 ms | 63; 61 | 90; 89 | 24; 23 | 63; 117 |
| That, with submissions 1 ms apart | 62 | 91 | 24 | 68 |
| That, with a goroutine woken for each answer | 60 | 90 | 27 | 120 |
| That, with 20 µs before a worker gets the writes | 64 | 93 | 25 | 97 |
| That, with the pollers' rounds 0.6 ms apart | 64 | 93 | 25 | 102 |

One variant's p99 varied twofold between its periods, so no variant is shown to be better. The waits were left as they are.

### With the fourth copy

A later tree ran once with these three changes and once without. The figures are medians of five periods for the headline, and of two for the others. In the headline the host withheld 2 cores from the old build and 5 to 6 from the new, so its latencies compare nothing.

| Load | Build | The loop, % | The nodes' µs | p50, ms | p99 |
|---|---|--:|--:|--:|--:|
| The headline | Without | 78 | 89 | 52 | 139 |
| | With | 68 | 86 | 159 | 942 |
| | With, and always busy | 67 | 82 | 89 | 659 |
| Twelve writers at peak | Without | 48 | 35 | 4.7 | 7.9 |
| | With | 36 | 34 | 4.2 | 7.8 |
| | With, and always busy | 31 | 33 | 4.3 | 6.7 |
| 1,000 a second | Without | 44 | 2,920 | 1.5 | 3.6 |
| | With | 24 | 2,800 | 1.4 | 2.5 |
| | With, and always busy | 25 | 2,880 | 1.3 | 2.9 |

The loop at peak is now mostly below the 75% at which [the busy loop's rules](busy-loop.md) begin. Those rules seem to help both heavy loads, so `busyPercent` should probably be about 30. That has not been tried under faults.

## A light load

At 1,000 appends a second on 32 cores, under the rule with witnesses, the loop went from 61% to 45%. The nodes' cores did not fall: 4.53 and 4.65. With `GOMAXPROCS=2` both builds took 4.32, so fewer threads are no remedy.
The cost is the number of messages. On four cores [the fourth copy](fourth-copy.md) halved it, from 2.2 cores and 94 wake-ups an append to 1.05 and 55. Of the rest, Go's scheduler is 24%, writes to sockets 15%, reads 9% and CBOR 7%.
Each read is followed by one that finds nothing. Go's poller forgets an edge that comes between two reads, so that cannot safely be left out.
