# Batches without garbage

- **Question.** From the sequencer's inbox to the replicas' disks, an append of 1 KB left about 4 KB of garbage and was checksummed five times. What has to go?
- **Answer.** The garbage. A batch lies in one pooled buffer, which the appender, the mesh, the write queue and the cache share by reference. The checksums stay, since each costs less than 0.1 µs an append.
- **Status.** It stands.
- **Commits.** `0da31fb6` (the table), `0b3432b4` (the disk), `76993202` (the sequencer) and `814a0688` (`quorum`). One batch for each turn of the loop, which lost, is in `76993202` and ends with `f50c844d`.

Unless a row says otherwise, figures are from four cores of a machine with a load average of 40 to 90. Counts of bytes are sound there, and times are only rough.

## Each change by itself

| Change | Before | After |
|---|---|---|
| A writer's answers lie in a ring inside it, and a draft's pending writers come from blocks | 2 objects and 910 ns an append (`BenchmarkManyWriters`) | None, and 720 ns. Both times include the benchmark's own encoding |
| A batch goes straight into its sectors, and its sections are not listed first | 33 µs and 960 bytes for 100 KB (`BenchmarkEncode`) | 27 to 31 µs, and none. A test holds the bytes to those of `110b5a70` |
| The appender and the replicas release batches | 4,862 bytes an append in all nodes, with one writer at 150,000/s on a quiet machine | 365, at 75,000/s |
| The table's index has 16 shards | It stopped the loop for 1.9, 2.6 and 3.5 ms, as it passed 16,384, 32,768 and 65,536 writers | No batch took 1 ms |
| A standby takes a long delta in parts of 64 KiB | All that committed while it fetched the table, in one step. By calculation that is 4 ms at peak | Not timed |
| A submission of 32 KiB or more is cut at once | A heavy writer sends every 0.4 ms, and batches were 0.6 ms apart | Not timed. A trial that spaced all batches by 0.1 ms gained 0.25 ms for one writer, and cost twelve writers nearly as much |

Pooling the sequencer's batches gained nothing until the last holder released them too, because a buffer that is not released is garbage like any other.
What is left is a few small objects for each call between nodes, and the pool's growth as the sizes of batches change.

A protocol from outside may keep a batch for ever, so `batch.Lend` never releases one that it gives to such an appender. Neither does `disk.Store.Read`, whose caller may keep the bytes too.
For a while the disk's cache counted a batch by the size of its buffer. Small batches then left it sooner, and a simulated failover took one more access to the disk, so it counts their own bytes again.
The simulator's spy copies each batch for its own record. Otherwise it would keep every buffer alive, and no early release would be poisoned.

## The checksums

The plan was to take them off the loop, or to derive some from others. A profile of one heavy writer showed that it would gain nothing.

| Pass over the entries | Where | What only it does |
|---|---|---|
| CRC of the record | Gateway | It is all that tables stored by 0.1.0 hold |
| xxHash of the record | Sequencer's loop | Tells apart entries that end in their own CRC |
| CRC of the batch | Sequencer's loop | Goes with the batch to every reader |
| CRCs of the batch and of its sections, seeded with their place | Replica, off the loop | Find a misplaced write, and let one entry be read alone |
| CRC of each sector | Replica, off the loop | Tells a torn write from damage |

A whole cut took about 0.5 µs an append, with both passes, the copy and the calls to the replicas. That is 50 µs for a batch of 100 KB, and a hand-off to another thread and back costs as much.
A replica's encoding took 0.5 µs an append, of the 32 that all nodes took. Its batch's CRC could be combined from those of the sections, but by calculation the arithmetic takes as long as the pass.

## A backlog is cut by halves

A sequencer used to cut all that its window allowed in one step, which for the 6 MB of a handover is 3 ms before the first batch leaves.

**The first cure was wrong.** It cut one batch in each turn of the loop, and so bounded a log to 256 KiB a turn. No small run showed that. With 60,000 TLS clients on a quiet but saturated 32-core machine,
appends then stood in the inbox for 170 to 300 ms while a commit took 31 to 43, which is half of what the window allows. A turn need only take 1.7 ms for that bound to be below the peak.

Now each turn cuts half of the queue, so the longer a turn takes, the more it cuts. One cut also decides at most 2,048 records, because a failover's duplicates take no room in a batch and had no bound.

## What is left

- **Two steps of the table still take longer than a millisecond.** With 70,000 named writers, each halving of the depth of their settled answers took up to 5 ms, a few times in a table's life.
  When 45,000 to 65,000 writers left the window in one tick, as after a long idle time on a full table, forgetting them took 10 to 49 ms. Every node must forget the same writers, so a bound would be a change of the log's format.
- **A tail check through a gateway takes three round trips.** The gateway could ask the replicas itself while it asks the sequencer, which makes two. That was not built: it needs a change to the models,
  a way out for a gateway that reaches only the sequencer, and a round for each gateway where all now share one.
- A pipeline with `expect_tail` ran at 0.15 of a plain one's rate, with entries of 100 bytes. The cause was one token for each append, and not the sequencer. The Go client now joins such appends, and the two rates are the same.
