# An entry's time, fence and batch

- **Question.** How does a reader learn each entry's time, fence and atomic batch, and find a time in 2 TB, at no cost for each entry?
- **Answer.** The time is that of the sequencer's batch, by a majority of the clocks, and every edge carries it. A response describes its entries in runs, called spans.
- **Status.** It stands.
- **Commits.** `68a97ee`, `40bafd1`.

**The problem.** A reader got positions and bytes. A database that follows a write-ahead log could not tell where a transaction ended, or which leader wrote it, and an
operator could not ask for "since 09:30". Each batch had a time already, but it was the sequencer's own clock, which went back at a handover and could be a month out.

## Whose clock

Since time may never fall, one entry that is stamped a month ahead gives that date to the whole next month. So the clock must be safe when the entry is written.

| Option | Why not, or why |
|---|---|
| The sequencer's clock, and the larger of that and the last time | One wrong node corrupts the log for as long as it was wrong. This is the planted bug `entries-go-by-own-clock` |
| The sequencer's clock, unless it is 10 s from the majority's, as for access tokens | It can be 10 s ahead, and a node that has not heard a majority yet trusts itself |
| The last time that a majority reported, as for [retention](clocks.md) | An idle peer is pinged twice a second, so half a second of entries would share a time |
| The replicas' clocks, in their acknowledgements | It changes every protocol, and three replicas are not a majority of nine nodes |
| **The majority's reports, carried forward by the monotonic clock** | One addition for each batch. It lags by a network delay, and goes on while peers are down |

The estimate is kept while new reports cannot refute it, so a slow answer or a bare majority with one clock behind does not stop time. It is dropped when the list of nodes changes, because the first
node of a cluster is a majority by itself for a moment.

## Never falling

The deduplication table is the usual place for what must cross a handover, but a segment's first batch can be sent before that is replayed, and a search cannot see it. So the time is in the edge.
A seal returns an edge, the chain stores it as the segment's end, and the next segment starts from it. A restore and the archive needed nothing more, since both keep batches and descriptions as they are.
The price is 8 bytes in a batch's header, for the time before it.

That also makes the chain an index. Finding a time is a binary search among the segments' ends, in memory, and then the search by offset that loglets without an index already had. In a test with segments of 1,024
batches it is held to 21 reads, whatever their number. An index by time on disk would save those reads, and would be needed in every protocol.

## Batches

I expected a record to be the caller's atomic batch. It is not: the Go and Python writers join many `Send`s under one token, which is much of why they are fast. A list of sizes in each record would give the bounds, but a lookup
reads one section of a large batch and not its record's head. So a writer joins only `Send`s with the same number of entries, and the record has that one number. A writer whose sizes alternate uses a token for each, as a named writer always did.

For the same reason the directories on disk and in archives now have each section's fence and bounds. A row on disk grew from 20 to 44 bytes, so a batch has at most 40 sections and not 64. One old entry of 1 KB cost 22 KiB of disk reads afterwards.

## Spans

A message for each entry would cost each of 12 readers 150,000 more to decode in a second. One span covers a run of entries with one time, one fence and batches of one size, so a uniform load takes one for each of the sequencer's batches.
The gateway reuses its slice of spans, the server encodes them into a buffer that it had already, and a Go reader that borrows allocates nothing for them.

## The checks

The history keeps one time for each position, and holds each description against the append that the entry names. The simulator's clocks are up to 4 s apart, and a minority are days or years out. `verify` has its `wrong-clock` fault.
Both read since times at and beside those of entries, and read the last entries.
Eight bugs were planted, and 200 seeds caught each: two wrong clocks, two ways for time to fall, a search that misses its own time, a stale tail, and two wrong spans.

A sweep of 3,000 seeds found a real one. While a restore waits for a node, one stand-in covers a stretch of segments, and the next round gives its number back to the last of them. A search that began
in the stand-in and ended in the real segment started a reader too early. A search now starts again if the chain is rebuilt under it, and never looks inside a stand-in.
