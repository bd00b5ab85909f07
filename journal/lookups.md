# A read costs what it asks for

- **Question.** How can one old entry be read without reading its batch, and its neighbours, whole?
- **Answer.** A copy indexes its batches by position, and a large batch has a directory of checksummed sections.
- **Status.** It stands.
- **Commits.** `4139674`, `4c614f0`, `e5e4df3`.

## The problem

A client that read single old entries at random could stop a cluster. Loglets knew only offsets, so a gateway found a position by reading batches until it had the right one.
Each probe read a whole piece of 256 KiB, at the priority of a seal. The gateway then read the batch again and a megabyte beyond it, since it ignored where the range ended.

## The options

| Option | Why not, or what it costs |
|---|---|
| Honour the range's end, and keep the probe's batch | Done, and it is what `etcd` gets. But a backlog makes batches of 256 KiB and one append can be 1 MiB, so even one probe is over the 128 KiB allowed |
| Smaller batches | Does nothing for one large append, and taxes every append for the sake of rare reads |
| An index in the gateway, learnt from probes | No bound on a cold read, and every probe is a round trip |
| A point in memory for each 32 KiB | One read of the disk, but eight times the index. Opening a copy reads its whole index, which by arithmetic alone would be about 128 KiB for a segment of 512 MiB |
| Trust the sectors' checksums for part of a batch | They are seeded only with their place, on purpose, so a sector from a recycled file's earlier life passes. A lost write would become a wrong answer |
| **A coarse index, a search of frames, and a directory** | Chosen. Two to seven small reads of the disk |

Each point of the index, about 256 KiB, now has its first position and a bit for each block at which a frame begins. A lookup bisects those frames by their first blocks.
A frame is then either at most 16 KiB, or is one batch with a [directory](../internal/storage/disk/directory.go) in that first block. The directory takes a quarter of a percent of the batch, and
costs a replica one more pass of CRC32C as it writes. The sidecar is now varints, so that opening a copy stays cheap.

A batch's own checksum cannot vouch for a part of it. The replica checks the section, and sends only the wanted entries, under a new checksum that covers the segment, the offset and the position.
If anything on the short way is damaged, the replica reads the piece whole, which records the damage. If no replica can answer, the gateway searches by batches as before. So the index can cost time, but never an answer.

`loglet.Finder` is optional, because it asks a loglet to know the format of a batch. `striped` asks stripe 0 and then bisects the others. The archive has a directory at the end of each block,
so a lookup is two ranged requests of at most 20 KiB together, once the segment's index is cached.

## The figures

Three nodes on one machine that was busy with other work, so the CPU times are high. They are those of all nodes together, divided by the lookups.

| | Before | After |
|---|--:|--:|
| Disk reads for each entry, in the regression test | 630 KiB | 23 KiB |
| The same in a log written at 100,000 appends/s | 1,797 KiB | 22 KiB |
| CPU for each entry | 8.8 ms, at 100 a second | 0.57 ms, at 10,000 a second |

The worst case that the disk's test finds is 36 KiB, for batches of one entry. `benchmarks lookups` measures 10,000 a second beside peak appends.

On a quiet 32-core machine, beside 150,000 appends a second and 12 readers, all 10,000 lookups a second were served, at 23 KiB each and a p99 of 21 ms, and the followers' lag had a p99 of 17 ms.
**The appends' p99 went from 4.6 to 10.7 ms and from 4.5 to 10.6, which is more than the double that was asked for.** A third run was on a contended host, where the calm p99 was 260 ms. The nodes used 6 cores more, or 0.6 ms for each lookup.
A profile showed no one large cost: a quarter was system calls, and the rest was spread over waking threads, new coroutines and each read's tail check. Reads that begin together now share that check, and the lookups come from a process of their own.
The repeat was on a contended host too, with calm p99s of 9 to 20 ms and 33 to 225 beside the lookups.

Three later runs of `d3e064d` had a quiet host, and phases of 5 s. **The appends' p99 went from 5.1 to 12.0 ms, from 5.9 to 9.0 and from 5.6 to 10.1, so the target of at most double was met in two runs and missed in one.**
All 10,000 lookups a second were served, at 23 KiB and about 0.5 ms of CPU each, with a p99 of 21, 15 and 17 ms. The followers' lag had a p99 of 16, 13 and 15 ms.
Of 100,000 a second, 12,000, 18,000 and 18,000 were served, and the appends' p99 was 19, 20 and 35 ms. Afterwards it was 5.2, 4.7 and 6.0 again.

## What went wrong

The first version trusted the cache of recent writes to hold the copy's highest batches. After a restart it may hold a repaired hole, and a lookup beyond that was told that the batch was absent.
A test that writes batches in random order against a naive twin found it at once. The simulator did not, because the gateway's search hid it. So the simulator now also fails a lookup that succeeds with no entries.
That check then found a race in five seeds of 2,500: a batch that was synced during a lookup was taken to begin beyond the position, though it held it.

**Not done.** `etcd` has no index by position, and cannot return a part of a value. A lookup there still reads a few whole batches, though within the gateway's budget and only once.
