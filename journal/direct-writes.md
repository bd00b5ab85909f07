# Direct writes to recycled files, or the page cache

- **Question.** Should replicas write through the page cache, and to new files?
- **Answer.** Neither. Recycling files halves the median latency, and direct writes take off another 10 to 30%.
- **Status.** It stands.
- **Commits.** `0c9bf64` has all four ways, in `BenchmarkWrite`. Zeros ahead are `ab6d54c`, the freeing steps `e54b8d2`, and huge pages `c72bf2d`.

Three replicas on one disk must each sync 154 MB/s, while old segments are deleted beside them. `BenchmarkWrite` in
`internal/storage/disk` does just that, with segments of 512 MiB and batches of 30 KB, in four ways. Only the flag that opens the
file and the reuse of deleted files differ.

The machine is virtual, with 32 cores and ext4 without a journal, mounted with `discard`. Other work was using it and its
disk, and runs lasted 10 s or less. Take the medians seriously, and the far tail as noise. The first two tables list every full run with the present freeing steps.

## At 154 MB/s each

Milliseconds from the call to the answer. Cores are for the whole process, pacing included. Only the third run had huge pages (below).

| | p50 | p99 | p99.9 | cores |
|---|---|---|---|---|
| **direct, recycled** | 0.58, 0.52, 0.38 | 1.7, 5.2, 1.0 | 4.4, 17, 21 | 1.3 |
| direct, new | 1.31, 0.93, 0.79 | 3.9, 2.7, 1.9 | 6.7, 36, 5.7 | 1.2-1.3 |
| page cache, recycled | 0.83, 0.59, 0.52 | 2.7, 1.5, 2.4 | 6.8, 3.6, 5.9 | 1.5 |
| page cache, new | 1.63, 1.07, 1.06 | 7.0, 3.2, 3.3 | 10, 4.2, 9.3 | 1.5-1.6 |

## Maximum throughput

MB/s for the three together, over 6.5 GB.

| | ordinary buffers | buffers of huge pages | cores, with huge pages |
|---|---|---|---|
| **direct, recycled** | 1,255, 1,803 | 2,563, 2,385 | 0.7-0.8 |
| direct, new | 1,250, 1,193 | 2,392, 2,363 | 0.9 |
| page cache, recycled | 1,993, 1,855 | 1,613, 2,263 | 1.0-1.2 |
| page cache, new | 1,436, 1,711 | 1,514, 1,703 | 1.8-2.0 |

**Direct writes lost at first**, against expectation. The device takes at most 254 pieces in a request, and a buffer of
4 KiB pages has up to 256 in each mebibyte. That was the guess, and buffers of huge pages bore it out: in three alternating
pairs of runs, 1,287, 1,342 and 1,280 MB/s became 2,179, 2,225 and 1,850. Groups over 1 MiB now use them.

## The choice

Direct and recycled. Recycling is the larger part: it about halves the median either way. Going direct takes off another
10 to 30%, uses less CPU, and keeps a node from filling memory with pages that nobody reads. It did not show a better
tail here: the page cache had the better p99.9 in two runs of three. Direct writes also need a cache of our own for
readers at the tail. The page cache remains the fallback where a filesystem refuses direct I/O.

Catch-up reads of 1 MiB, checksums included, ran at 1.05-1.08 GB/s one at a time and 1.3-1.7 GB/s with four in flight.
`fio` with four readers got 2.0 GB/s.

## Freeing space

Truncating 16 MiB at a time was meant to be gentle, and was not. Direct writes to new files at 154 MB/s each, with every
deleted file freed:

| step, pause | p99 ms | worst ms |
|---|---|---|
| 16 MiB, 5 ms | 64 (14.5 in a shorter run) | 104 |
| 4 MiB, 5 ms | 12.3 | 23 |
| 1 MiB, 1 ms | 6.6 | 16 |
| **1 MiB, 2 ms** | 3.7 | 20 |
| nothing deleted | 2.8 | 12 |

That frees at most 500 MB/s. When the disk is nearly full, or what waits to be freed exceeds a quarter of the free space,
the steps are 16 MiB with no pause: slow appends are better than refused ones.

## Zeros ahead of slow writers

A slow copy grows a new file, and each sync then writes the file's size too. `BenchmarkSlowWrite`: three replicas, 1,000
writes of 1 KB a second each, two runs.

| zeroed ahead | p50 ms | p99 ms |
|---|---|---|
| nothing | 0.49, 0.51 | 1.48, 1.36 |
| **64 KiB** | 0.25, 0.26 | 0.82, 0.85 |
| 256 KiB | 0.28, 0.29 | 0.99, 0.98 |
| 1 MiB | 0.26, 0.24 | 1.04, 1.08 |

Kept, at 64 KiB. The zeros go out with the group that reaches the end of the file, so they cost no sync of their own.
