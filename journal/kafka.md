# A gateway for Kafka's clients

- **Question.** Kafka numbers a producer's records, and a log numbers a writer's batches. How can a gateway without state give each retry its offset, once and in order, after another gateway has died?
- **Answer.** It leaves a note beside each batch, as an append that fails its condition, and finds its place by repeating notes. Nothing in a node changed.
- **Status.** It stands. The code is [package kafka](../internal/kafka/kafka.go), and [numbering.go](../internal/kafka/numbering.go) has the mechanism.

## Retries

| Option | Result |
|---|---|
| A writer for each connection | In a spike, three runs under faults repeated 320 to 512 records each |
| Padding: n − 1 empty batches before a batch of n records | The spike lost and repeated nothing, at 82% of the rate with records of 1 KB and 55% with 100 bytes. But 80 records got no offset in two runs, since the log keeps 4,096 answers. An old epoch's late batch landed, and numbers past 2³¹ would have been taken for repeats |
| An idempotency key for each batch | Not built. It gives no order, and 10,000 batches a second would need 960 MB of table |
| A token that spans a number for each entry, with the epoch in its high bits | This was the plan, and [format 4](batch-format-4.md) kept a bit for it. Not built. A writer's answers are a ring of consecutive numbers, so it would have changed the table, its checkpoints and fingerprints, the submissions between nodes and the client's queue. All are on every append's path |
| **Notes** | Chosen. Two records for each batch, of which one has no entries. A pipeline that starts or moves costs about five more round trips |

The table already answers one question about a used token: whether this is the batch that used it. That is enough, since a gateway knows what it is looking for. Because numbers are only compared for equality, their wrapping needs no code.
And a failed condition already stops a pipeline for good, which is what a higher epoch must do to a lower.

The first sketch put notes and batches under one name, in turns. But each note's failure would stop the pipeline, so the writer had to be independent, and then a late batch could land behind the hole that a new epoch had made. With two names the batches are a true pipeline.

Either writer may be ahead when a gateway dies. So a batch is acknowledged only when both have answered, and a successor needs both the note and the batch before it. Notes count as failed conditions wherever those are counted.

The gateway gives the log a fresh epoch with each pipeline, since Kafka's protocol has nowhere to keep one. Without it no producer could start after an accepted loss. So the gateway itself must [judge a producer that the log may have forgotten](bugs/kafka-first-batch-repeats.md).

## Records

Three wishes seemed to conflict: a producer's time comes back, a plain value is a plain entry, and no native entry passes for an envelope. The time must then lie outside the entry, and so must the envelope's mark. The tag is the one such place.
An envelope has a single tag, so a hash takes it for one with a chance of 2⁻⁶⁴. A hash falls among the times with a chance of 2⁻²², and that entry then shows a wrong time and nothing worse.

An append's answer has no time, so `--append-time` reads each batch's first entry back. Adding the time would have cost every answer of every log.

## Groups

The spike kept offsets in cursors, which held trims back, and told every member that it was alone. A group is now a log whose last entry is its whole state, changed by conditional appends.
To refuse a candidate at once would fail every consumer that restarts after a crash, so a candidate waits until the member either is heard from or expires.

## Forks

A fetch carries only an offset and a leader epoch. Segment IDs cannot be epochs, since clients ignore metadata whose epoch is below one that they have seen. So the epoch's high bits count restores, and [the rest tells logs and clusters apart](bugs/kafka-bare-offset.md).
The API does not say where a restore resumed, so an earlier epoch is said to end at the trim point, even if nothing forked. Within a connection, and for committed offsets, the check is exact.

## Leaders

In the spike each gateway named itself as every topic's leader, so clients moved whenever they asked another. That can reorder the records of a producer that is not idempotent, with no fault at all. Gateways now probe each other, and pick by a hash.

## Batches that are too large

librdkafka sends up to 10,000 records in a batch by default, and a log takes 8,192. To split such a batch would give up its atomicity and its consecutive offsets, so it is refused.

## Slow consumers

At first each consumer kept one read open, which a queue held back. A read that is far behind goes by stripes and fetches ahead, so a hundred stalled consumers took 2.9 GB. Now sixteen may keep their reads while they wait, and the rest resume after their segment.
A stalled consumer then retains 1.7 MB. But each read still fetches ahead as it starts, so 300 that began one after another left 4 GB resident, mostly in pools.

## Beside Kafka

[Another page](runs/figures-before-0.3.0.md#kafkas-clients) has the method. In order, and in records a second:

| Batches | The gateway | Kafka |
|---|---|---|
| 16 KiB | 7,577; 15,671; 18,120 | 2,104; 2,400 |
| 256 KiB | 200,803; 223,714 | 36,355; 37,884 |
| 16 KiB, in memory | 37,879; 29,976; 34,674 | 8,673; 17,647; 14,162 |
| 256 KiB, in memory | 261,097; 248,756; 248,344 | 123,001; 147,059; 125,418 |

On the disk, the third round ran out of time. A producer has five batches in flight, so both rates go by the time of a sync, and this disk was slow. The gateway's five share their syncs, and a broker seems to sync each in turn.
Kafka does not sync by default. That was not measured, and nor was the cost of the notes by themselves.

When the sequencer was killed, the worst record took 29, 46, 39 and 36 ms. When Kafka's leader was, it took 9,287, 8,904 and 10,268 ms, and 1,750 with the short session. A killed process closes its sockets, which a node notices and Kafka's controller does not use. Freezes were not compared.
