# From the cut to the commit

- **Question.** With 60,000 clients a batch took 10 to 12 ms from its cut to its commit, where a hop, an fsync and a hop back should take 2 or 3. The fourth copy, which halves the latency of twelve writers, gained nothing. Why?
- **Answer.** Two remedies took waits for a processor for something else, and each then added to those waits. The appender relayed, as for a full link, and it called the witnesses, as for a slow replica.
- **Status.** Both are changed, but **the gain is not shown with 60,000 clients**. What is left is the disk, the waits for a processor, and a holder that also serves readers.
- **Commits.** "journal: keep the trials from the cut to the commit" has the tracer and every variant below, as a patch.

## The method

A scratch build noted twelve times for each copy of each batch. It switched between variants every 0.5 or 1.5 s within one run, since the machines' noise is larger than most effects.
Times are in ms. Those of the steps are means without the slowest 2%.

| A replica's steps | The least | Twelve writers at peak, on 32 cores | 21,000 clients on twelve cores, not relayed and patient |
|---|--:|--:|--:|
| The link's goroutine starts to write | 0 | 0.13 | 0.31 |
| The replica has read the batch | 0.1 | 0.21 | 0.44 |
| Its loop has it | 0 | 0.02 | 0.03 |
| The last sync has ended, and a worker has it | 0 | 0.80 | 0.76 |
| Encoded; written; synced | 0.05; 0.5 | 0.14; 0.52; 0.51 | 0.06; 0.41; 0.39 |
| The loop has answered | 0 | 0.06 | 0.03 |
| The sequencer has read the answer; its loop has it | 0.05 | 0.23; 0.09 | 0.37; 0.06 |
| **The commit, on the slowest of four: p50** | **0.7** | **3.2** | **5.4** |

The least is an estimate: one copy over loopback, and the disk's write and sync with nothing else to do. Here four copies share one disk.

## Relaying for a link that had room

The appender judged its link by how late the answers were. On a busy machine all are late, so 85 to 100% of the batches were relayed, went without their fourth copy, and paid for three fsyncs.
On [separate machines](runs/peak-on-separate-machines.md) the network's jitter did the same, with the link a third full.

| The evidence for a full link | Batches relayed on loopback, with starved processors | |
|---|---|---|
| The answers' lateness | 85 to 100% | |
| The same, less `health`'s wait for a processor | Not built | After a pause that figure stays high for seconds, just when a full link needs its relays |
| The age of the oldest byte that TCP has not acknowledged | 4 to 48% | **A wrong guess.** Linux holds an acknowledgement back until the process reads, even with megabytes of window |
| **The age of the oldest byte that has not left the machine** | Under 0.5% | Chosen. It counts the socket's unsent bytes and the interface's queue, unless the peer's window is closed |

The appender also relayed whenever its own copy was 4 MiB ahead of the majority. Relaying makes that so, and on a host that withheld 3 to 6 cores it kept 35 to 100% relayed. It now counts only once answers have been 100 ms late.
So a machine that is overloaded by that much still relays. Other systems than Linux have no gauge, and relay only then.

**No design without a mode was found.** A chain for every batch adds two hops, and spreading thirds of a batch over the copies adds one, and triples the frames. Neither was built.
To send directly whenever the link has no queue at that moment would keep it always full.

**A relayed batch now has its fourth copy if the link has room for two.** The sequencer sends it, so no other link carries more, and it seldom crosses a zone. At the end of the path it [had loaded the link that feeds the readers](fourth-copy.md#what-failed).
A link is tried with one copy, two and then all, each after 16 ms with no queue. Each failed trial makes the next of its kind wait four times as long.

## Witnesses for a replica that was not slow

The appender turned to the witnesses once the last copy was 2 ms or so behind the majority. On a busy machine that is most batches. Each request costs up to five syncs and ten frames, which make the next copies later still.
The witnesses won an eighth to a fifth of those races, so they looked useful. These are five nodes and 3,600 clients on three cores, in three runs.

| The patience | Requests for each batch | Cut to commit, p50 | The append's p50 |
|---|---|---|---|
| As it was | 2.5, 2.5, 2.6 | 15.4, 16.1, 15.1 | 45, 44, 41 |
| Always 20 ms | 0.19, 0.10 | 9.1, 8.4 | 24, 20 |
| More by 4 mean deviations of the majority's latency | 0.69 | 11.6 | 33 |
| By 8 | 0.18 | 10.5 | 29 |
| **By twice the least wait for a processor among the other members, up to 20 ms** | 0.23 | 9.3 | 23 |

Eight deviations were on the main line for a few minutes. A disk's ordinary spread and the first sign of a fault also raise that figure, so a frozen relay cost 5 ms more and its scenario failed.
The wait for a processor is the cause itself, is [measured already](pressure.md#one-measure), and outlasts a handover. Its price is that a copy which freezes while all are starved holds the first appends up to 20 ms longer.
At first that extension also hid a copy that was late on every batch, which then held every append and was never replaced. It now ends once a copy is proven to limp. The table is from before that.

## Both changes together

**The gain with 60,000 clients has not been shown.** Both series of runs on 32 cores met a host that withheld up to 14 of them. In the second, the traced build's headline failed while its clients connected, and the error was not kept.
Until then it took about 1,000 appends a second beside the handshakes, and the median from the cut to the commit was 29 ms when relayed, 17 when not, and 14 with the new patience too.

These are single runs of that series. The cores that the host withheld are in brackets, so few pairs can be compared.

| | Before: p50; p99 | After |
|---|---|---|
| 1,000 a second | 1.3; 2.9 (0) | 1.6; 7.7 (0.4) |
| Twelve writers | 5.4; 14 (1.3) | 13.8; 35 (8.8) |
| `shaped`, with room for 3.7 copies: steady | 6.0; 26 (0.1) | 72; 189 (14.5) |
| For 2.8 | 34; 108 (10.5) | 7.9; 17 (0.7) |
| For 1.9 | 13; 118 (2.0) | 41; 116 (12) |
| The highest rate, for 12 s | 240,000 (0.3) | 452,000 (0.3) |

Earlier builds' highest rates [varied as much](highest-rate.md), so that is no gain of these changes.

On twelve quiet cores, with the data in memory, these ran by turns. Each is the p50, the p99 and the readers' p99 lag.

| | Before | After |
|---|---|---|
| Twelve writers, twice | 2.7, 6.5, 9.6; 2.1, 5.4, 6.4 | 2.4, 5.6, 7.2; 2.6, 6.5, 7.7 |
| Room for 3.7 copies: steady; with dips | 2.9, 7.6, 17; 3.9, 113, 193 | 2.5, 6.6, 22; 3.0, 88, 146 |
| For 2.8 | 3.8, 12, 198; 3.9, 91, 139 | 3.2, 9.5, 22; 5.1, 116, 142 |
| For 1.9 | 5.5, 125, 516; 5.7, 124, 223 | **12.5, 126, 827**; 4.4, 115, 204 |

**With 21,000 clients on five nodes with cores of their own, the last run showed no gain.** The append's p50 and p99 were 21 and 90, against 19 and 54 when relayed with the old patience.
The holder there serves half of the readers, and took 12.6 ms over a batch where a replica took 4.8. Its wait for a processor does not count towards the patience, so there were still 1.3 requests to the witnesses for each batch.
An earlier run, in memory and without the new patience, had 5.5 and 18 against 7.6 and 28. In another, on the disk, a fixed 20 ms took the median from the cut to the commit from 8.1 to 5.4.

**Try next:** keep readers off the holder where enough other nodes serve them, and count the holder's wait in the patience.

## The holder

Each roll drew a new holder, whose ring had to grow at two syncs for each MiB. A busy log now keeps its holder. That change's own gain was not measured.

## What did not help

These ran with 21,000 clients and five nodes on twelve cores, before the patience was changed, in one run. The holder also served six readers.

| Variant | Cut to commit: p50; p99 | |
|---|---|---|
| Unchanged | 8.1; 26 | |
| Two groups in flight to a replica's file | 8.0; 24 | The wait for the last sync fell by 0.2, and the write, the sync and the answer grew by as much. The ring was not changed |
| One connection and not four | 8.6; 23 | |
| The disk's calls give up their Go processor at once, by `entersyscallblock` | 9.5; 27 | They must then queue for one |
| That, with `RWF_DSYNC` in place of a write and a sync | 9.9; 35 | |
| That, with a time slice of 0.1 ms during the call | 8.5; 23 | |

On three cores, where variants that should change nothing gave 9.2 to 10.5, neither did these: `RWF_DSYNC` alone (9.7), with the short slice (10.0), writing batches without waking the link's goroutine (9.5), and three more Go processors (9.4).
To ask the witnesses sparingly even on a calm loop gave 8.6 and 8.8. It was not kept, since it makes appends behind a frozen copy wait for the witnesses twice.

**A lone append** wakes threads about 60 times. With `entersyscallblock` and `RWF_DSYNC` it was 54 and 57, against 58 and 68. Of those, the runtime's monitor had 17, the network's poller 10, idle threads that look for work 12, the copies' writes 8, the witnesses' 4, and preemption 7.

## Keeping readers off the holder

The holder is also one of the readers' six servers. A trial (the commit "gateway: keep readers off the holder if there are plenty of other servers") left it out, so that five served them, and ran by turns on the full headline with `-own-cores`. Only the last of three pairs had a quiet host.
There the commit took 5.2 ms against 7.9 and the p50 was 10.2 against 14.3, but the p99 was 55 against 39. One of its kills, on a busy host, cost 4.8 s. The other servers have no cores to spare, so it was not kept.
