# Retention by size

**Question.** What does `--retain-bytes` count?
**Answer.** An estimate of the space that one copy takes on a disk, worked out from a segment's bytes and its number of batches.
**Commits.** `chain, keeper, disk: retention by size bounds what is on the disk`.

**The problem.** With `--retain-bytes 4MiB` and 500 appends a second of 100 bytes, a node held 85 MiB. Each of those appends is a write of its own,
padded to 4 KiB, and the policy counted the bytes of the batches.

| Option | Why not, or why |
|---|---|
| Ask the replicas for their files' sizes | They differ, may be away, and change with each repair. The trim point would depend on who answered |
| Keep an exact padded size in each batch's header | It changes the format for one policy, and is still not exact, since a busy replica puts several batches in one write |
| The larger of the bytes and a block for each batch | It counts an entry of 4.1 KiB as half of what it takes |
| **The same, with half a block of padding for each larger batch** | It needs only what the chain has. The worst case is a third too little |

We expected that to be the whole fix. With it, the same load still left 65 MiB on the disk at its peak: deleted files are kept for 30 s, for a busy segment to reuse, and this log
deletes 2 MiB a second. Now a disk on which no busy segment has lately opened keeps one spare. The peak was then 12.7 MiB. With no spare at all it was 9.7 MiB, but the first busy segment would have none to start on.

The rest is the segment that straddles the limit, the open one, and that spare. A segment rolls at a quarter of the limit, but at most once a second, which at this rate is half the limit.
At a quarter of that rate, `TestRetentionBySizeBoundsWhatIsOnTheDisk` saw peaks of 5.9 to 7.3 MiB.
