# Batch format 4

- **Question.** Compression, tags and Kafka's tokens each need something that format 3 has no room for. What one format serves all three?
- **Answer.** A batch of records in columns: heads, tags, and then the entries, which may be one zstd frame. A batch that needs none of this stays in format 3.
- **Status.** Built, except for Kafka's tokens, whose bit is refused: [the gateway did without them](kafka.md). It needs cluster version 5, and archives then have format 7, which 0.2.1 refuses. See also [compression](compression.md).

## The layout

    | header (64) | description | directory (16) | heads | tags | entries |
    directory:  | size of heads (4) | size of tags (4) | plain size of entries (4) | codec (1) | zero (3) |

- **The header** is format 3's, with the version 4. Its checksum covers the stored bytes, and a boundary's `Bytes` counts those. So replicas, rings, repair, archives and restores pass a batch on as they do today.
- **Heads** are encoded as today, one after another. The deduplication table and the standby take them as a slice, and decompress nothing.
- **A head's verdict** has spare bits. Bit 7 says that the record has tags. Bit 6 is reserved, to say that its token uses one sequence number for each entry, as a Kafka producer's does. Such heads occur only in format 4, so that an older build refuses the batch by its version.
- **Tags** are eight bytes for each entry of each record that has them, in order. Every other entry has the tag 0, and a read may name 0 like any other. A record whose tags are all 0 has none, so its digest is what it was.
- **Entries** are those of all the records, in today's encoding. Codec 0 is plain, and 1 is a single zstd frame.
- **Limits** apply to the plain size, with the tags. A frame must decode to exactly the directory's size, which must be the sum of the heads' sizes. Anything else is damage.

## Choices

| Choice | Why | Instead of |
|---|---|---|
| Format 3 for a batch that is plain, untagged and has ordinary tokens | Its sections let [a lookup](lookups.md) read a few blocks, and logs that use nothing new cannot get slower. Its writer must stay until an upgrade is confirmed anyway | Columns for every batch, where a lookup would read the heads too |
| No sections in format 4 | A frame cannot be entered in the middle. A lookup only names the batch, which is then read whole | Frames of a few KiB, which give up much of the ratio |
| Tags of a fixed width | They are often hashes, and a filter scans them without parsing | Varints or a dictionary |
| Tags outside the frame | The index and the scrub need no entries | |
| No running total of plain bytes | Batches of format 3 could not carry it. The sequencer counts the ratio | A longer header |
| The producer's epoch in the sequence number's high bits | It needs no field | |

## Codecs

A review by a model compressed batches of 150 KB, of shuffled entries of 1 KB. Cells give the ratio, and the median microseconds to compress and to decompress.

| | zstd, fastest | s2 | lz4 |
|---|---|---|---|
| JSON schemas (two batches only) | 3.0; 845; 159 | 2.2; 359; 134 | 2.2; 365; 39 |
| Flight records as JSON | 7.4; 445; 164 | 4.6; 224; 108 | 4.5; 215; 33 |
| Random | 1.0; 29; 3 | 1.0; 16; 2 | 1.0; 22; 3 |

Entries that are compressed one by one reach only 2.0 and 3.0. So the sequencer's node compresses, where the clients' entries meet, and zstd is the only codec.

## Larger entries were turned down

The same review raised four constants to allow entries of 16 MiB, on three nodes with links of 1 Gbit/s. Beside one such entry a second, small appends had a p99 of 320 to 387 ms, against 16 to 19 with the same bytes in pieces of 1 MiB. One of two runs had a false failover.
