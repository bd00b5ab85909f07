# Tags and filtered reads

- **Question.** In one log a sharded database has atomic writes, but one of 16 shards read 158 MB for its own 10. How does a shard get only its entries, and never miss one?
- **Answer.** A filtered read passes through the same parcels, pages and stripes as any other, and the node leaves entries out at the last step. Every response says which positions it covers, whether or not it has entries.
- **Status.** It stands. [The format](batch-format-4.md) and [the index](tag-index.md) have their own pages. The code is [gateway/filter.go](../internal/log/gateway/filter.go) and [virtuallog/filter.go](../internal/log/virtuallog/filter.go).

## Choices

| Choice | Why | Instead of |
|---|---|---|
| Responses adjoin, from `position` to `next` | A client checks continuity as before, and trims, gaps, forks and stripes need no second path | Progress as a message of its own |
| Progress with every page | A shard waits for a tail no longer than a whole reader does, and costs as many messages | A timer, which would add to each linearizable read |
| A batch with tags adds 2^30 to `entries_each` | A node of 0.2.1 ignores the tags, but refuses that number. The node requires the mark, so no working program lacks it | A check of the cluster version, which a bare gRPC client could forget |
| An old reader is refused at the first tag | An old copier's read is like any other | Refusing it only if its principal has a copier's cursor, which [lost tags](bugs/old-promote-drops-tags.md) |
| The first reader of a parcel passes over it, and the second sorts it by tag | A scan of history has its parcels to itself, and whole readers sort nothing | Grouping each batch as it is packed |
| 4,096 tags of a batch are free of its 1 MiB | An entry of 1 MiB can have a tag, but 8,192 tags beside 1 MiB do not fit a loglet's batch | Counting all, or none |
| `last` can only be 0 | It would have to search backwards | Counting positions, which nobody would expect |

## A wrong guess: shards need no stripes

A shard takes a thirty-second of the log, so the first version (`35e821d1`) kept it on one node. But that node must fetch all of the log to filter it. With 32 shards on nine nodes, the log was fed to each.
Five nodes at a third of the load hid this, and the full size did not. Now a follower is advised to use stripes by the bytes that are *scanned* for it. Each batch goes to one node, which filters it for every shard.
Shares cannot use the index, since what one leaves out is taken to be in another. So a shard that is over 1 GiB behind keeps to one stream.

The figures are from `benchmarks -own-cores headline`, three runs each, by turns. The shards have uneven tags (`-tags 1024 -readers 32`). Times are in milliseconds.

| | Append p50 | Append p99 | Lag p99 |
|---|---|---|---|
| **Full size: 150,000 a second, 60,000 TLS clients, 9 nodes, 32 cores** | | | |
| 12 whole readers | 15, 14, 15 | 53, 39, 49 | 79, 44, 50 |
| 32 shards, each on one node | 44, 42, 45 | 130, 178, 114 | 5,505, 2,474, 4,850 |
| **52,500 a second, 21,000 clients, 5 nodes, 12 cores** | | | |
| 12 whole readers | 6.0, 8.6, 10.0 | 27, 38, 29 | 30, 38, 30 |
| 32 shards, each on one node | 6.9, 6.9, 9.5 | 29, 31, 29 | 28, 32, 27 |

With stripes the full size has run once. The lag of 32 shards had a p99 of 53 ms, against 49 for twelve whole readers, and the appends a p50 of 16.6 against 11.2. The host withheld 0.6 and 0.1 cores. Nine nodes on three cores, at 30,000 a second, show the work that stripes save.
The machine was busy with other work, and the latencies of all three rows overlap.

| Three runs each | The nodes' cores | The busiest node's |
|---|---|---|
| 12 whole readers | 1.85, 1.71, 2.18 | 0.35, 0.29, 0.40 |
| 32 shards, each on one node | 2.26, 2.24, 2.30 | 0.44, 0.39, 0.42 |
| 32 shards in stripes | 1.90, 1.70, 1.76 | 0.33, 0.29, 0.31 |

Only the Go client uses stripes. Shards in other languages still cost a feed for each node that they use.

## The other targets

**A log without tags** is no slower. At the smaller size above, in six pairs of runs of `da5af15e` and `35e821d1`, the nodes took 100 to 106 µs for an append before, and 97 to 103 after. The p99 was 13 to 26 ms before, and 16 to 24 after.
Whichever build ran second in a pair had the worse p99, in five pairs of six.

**Bytes.** These are what 32 shards together read from their sockets, in the clear, over the bytes of the log's entries. Each entry adds its tag and position, and each response about 50 bytes.

| | 1 KB, 40,000 a second | 1 KB, 4,000 a second | 100 bytes, 40,000 a second |
|---|---|---|---|
| Before stripes | 1.03 | 1.12 | 1.35 |
| With them | 1.04 | 1.19 | 1.50 |

Each is one run. Only the first column's log is heavy enough for stripes, so the others differ by the size of the batches.

**Memory.** Three nodes took 4.5 million entries of 64 bytes in 30 s, once for each row.

| Distinct tags | The nodes' resident MiB at the end, before the index | With the index |
|---|---|---|
| None | 241, 252, 298 | |
| 32 | 238, 180, 275 | 297, 311, 296 |
| 1.9 million | 240, 238, 301 | 321, 306, 319 |

**Interfaces.** These are seconds to read a tag from two million entries of 200 bytes, in memory, with three cores for everything. Each is one run, with the program's start.

| Entries with the tag | `read --json` | HTTP | Python |
|---|---|---|---|
| 120,000 | 0.74 | 0.95 | 1.26 |
| 180 | 0.10 | 0.08 | 0.32 |
| None | 0.03 | 0.01 | 0.22 |
| None, before the index | 0.50 | 0.55 | 0.93 |

## Checks

In the simulator and in `verify`, an entry's tag follows from its ID. So the checker holds every position that a shard has passed against what whole readers got. Three planted bugs were each caught within 24 seeds:
a lost run, a limit that passes unsent entries, and progress that is never told. The recorder and the conformance suite make the same comparison.
