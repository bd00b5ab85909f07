# Compression

- **Question.** Twelve readers of Kestrel's peak need 1.8 GB/s, and real entries shrink several times. Where should they be compressed, and should that be the default?
- **Answer.** Once, off the sequencer's loop, into [one frame for each batch](batch-format-4.md). Readers get the frames. A log must ask for it.
- **Status.** Built.

## The design

| Choice | Why | Instead of |
|---|---|---|
| A batch is a flight from its cut, and gets its header when all before it are ready | Draining, closing, idle logs and the stall check needed no new rule, and the window bounds the stage by plain sizes | A queue of its own between the cut and the flights |
| Each frame is expanded once before it is stored | Every copy has only the frame, so a fault of the compressor would lose acknowledged entries. It adds about a quarter to the time | Trusting the library |
| After a batch that does not shrink, 1, 3, 7 and so on up to 64 go untried | One odd batch in a quiet log costs only the next one | Always 64 |
| A segment's first batch is never compressed | A handover waits for it | |
| A frame is sent only to a reader that wants all of it | A client has nothing to trim, and gets no entry from below the trim point | Sending the frame with a number of entries to skip |
| A node expands one page at a time, as the reader takes it | A read of a megabyte may hold a gigabyte of zeros. Followers share the page through the cache | Expanding when a batch is read, which needs plain sizes in every boundary |
| A lookup only names the batch | Entries in format 4 then have one way out of a node, so none can lose its tag | Excerpts with tags, expanded by the replica |

## What it gains

The data was chosen before any was measured, and nothing was tuned to it. Each entry has 1 KiB, and is filled with JSON lines drawn at random. Most figures below are for Debian's index, which shrinks least: it has two hashes in each record.

| `BenchmarkCompress`, one core, one run | Lines | Ratio in batches of 1, 10 and 150 | Microseconds to make a batch of 150 | To expand it |
|---|---|---|---|---|
| Random | | 1.0, 1.0, 1.0 | 85, if it is tried | |
| Debian 12's index of packages, as JSON | 63,437 | 1.6, 2.5, 3.1 | 1,084 | 215 |
| ZIP codes, from vega-datasets | 42,049 | 2.2, 3.2, 3.6 | 972 | 185 |
| Flights, likewise | 20,000 | 2.5, 4.3, 5.2 | 645 | 172 |
| MDN's browser compatibility data | 21,477 | 2.1, 4.1, 5.6 | 639 | 163 |
| Bird strikes, from vega-datasets | 10,000 | 2.1, 5.2, 9.1 | 407 | 99 |

**On full links.** `bin/benchmarks -size 0.6 -scale 0.2 shaped` has seven nodes and twelve readers on twelve cores, with links of 68 MB/s and the data in memory. It raises the rate from 18,000 a second until the readers' p99 lag passes 500 ms.
The first run of each row had a scale of 0.25, and the runs were only partly by turns.

| | The highest rate that the readers followed |
|---|---|
| Random data | 22,500; none; none; none; 23,400; 23,400 |
| Debian's index, compressed | 67,500; 68,400; 66,600 |

That is 2.8 times random data's best. "None" means that the readers did not follow even the first step, on links that were 85% full. That was not looked into.

**At peak.** `bin/benchmarks -secure -own-cores -warmup 6s -scale 0.25 -phases calm headline`, on 32 cores, by turns, at `68263864`. Loopback has no limit, so this shows only the cost. Times are in milliseconds.

| | Random, `none` | Random, `zstd` | Debian's index, `zstd` |
|---|---|---|---|
| p50 | 23.2, 11.2, 11.5 | 17.9, 12.1, 14.1 | 15.0, 14.0 |
| p99 | 73, 37, 53 | 57, 38, 49 | 69, 54 |
| The readers' p99 lag | 85, 41, 55 | 57, 44, 59 | 145, 78 |
| The nodes' microseconds for an append | 91.1, 92.5, 92.1 | 91.7, 93.1, 95.0 | 91.2, 89.5 |
| Those of the clients and readers | 63.7, 66.0, 65.2 | 63.8, 63.5, 69.7 | 73.2, 72.3 |

The host withheld 1.3 and 0.3 cores in the first round, whose third run met a time limit. Random data costs the nodes 1.5% more, and 3.1% in the worst round. With JSON they save on copies and TLS about what the compression takes, and the readers pay.

**Light.** At 1,000 appends a second with the data in memory, the p50 was 0.84, 0.82 and 0.62 ms for random data without compression, 0.72, 0.72 and 0.68 with it, and 0.83, 0.92 and 1.03 for JSON.

## Why it is off by default

Where the links have room, JSON at peak waited about 3 ms longer at the median, and its readers lagged more. The worst latency is what Kestrel cares about, and the costs below count too. Where links or disks are the limit, it gains about the ratio.

## What it costs elsewhere

- **A lookup** reads the whole batch, after a round trip that only names it. At 1,000 a second in batches of up to 256 KiB, on three busy cores with the data in memory, the median was 2.7, 2.0 and 2.2 ms, against 1.1, 0.9 and 0.8 in a plain log.
- **A saturated machine carries less.** Three nodes and their load on three cores took 200,000 appends a second of JSON, against 320,000 without compression, in one run.
- **Sizes can leak** one writer's entries to another, as they did in TLS.

## Wrong guesses

- **That stripes needed no change.** A reader counted as heavy by stored bytes, so with JSON the readers stayed on the nodes that they had begun at until those links were full. They followed 29,700 a second, which is only 1.3 times random data's. Plain bytes count now.
- **That reading was the only place where zeros could hurt.** The entries that an accepted loss saves were encoded one read at a time, and tags are stored only for the records that have any, but held for every entry. Both are bounded now.
