# Retention, and getting space back

- **Question.** How does a trim or a policy free space, when only whole sealed segments can be deleted?
- **Answer.** The sequencer rolls a segment early when it is in the way. A limit on size counts the blocks that a disk writes.
- **Status.** It stands, but [two thresholds](full-disks.md) have replaced the loan of the reserve.
- **Commits.** `f1c2cd8`. The count of blocks is `43eee7f`.

**The problem.** Only a whole sealed segment can be deleted. So a trim inside the open segment frees nothing, an idle
log never fills one, and a policy of "keep a day" would keep a quiet log for ever.

**What was chosen.** The log's sequencer applies the policy once a second, and asks for a roll with an ordinary swap request
when the open segment is in the way: it is mostly trimmed (after 2 s if it holds 1 MiB, otherwise after 10 minutes), it
has reached half of the policy's age or a quarter of [its size](#retention-by-size), or it is due for the archive. A segment with no entries is never rolled, so
an idle log comes to rest. A log with no policy and nothing trimmed in its open segment has no timer at all.

Age is counted from the seal, by [a majority of the clocks](clocks.md). That keeps entries up to half as long again as asked, and needs no
read. Counting from each batch's own time would be exact, but would free no more disk.

**Cursors** hold back retention as they do any trim. Their limit has the same form as retention's, bytes or age, and only
lets a trim that somebody asked for pass them: it never trims by itself. The cursor stays, behind the trim point, so that
`chain` shows who was overtaken.

**Full disks.** Two deadlocks were found by reading, and both are now scenario tests in `internal/control/repair/trim_test.go`.

- Only a sequencer dropped segments, because only it knows that its checkpoint is committed. After a restart with every
  disk full there is no sequencer, and none can start. Now any node drops on behalf of a log that has lost its sequencer,
  keeping the last sealed checkpoint.
- If everything is in the open segment, freeing it takes a new segment, which takes space. Letting every new segment use the
  disk's reserve was rejected: a log that keeps rolling would eat it before anyone trims. Instead a trim into the open
  segment lends a sixteenth of the reserve, and half of it at most. Without that, the two scenario tests about the open segment
  never finish.

**Garbage.** The first sweep listed every dead placement each 10 s and tried each member. With a node away that is
thousands of items to list and skip, for as long as it stays away. Now one node deals each item into a bin for each holder,
and a node empties only its own bin, when its watch says so or when it starts. With 150 items waiting for a dead node, a
cluster made no request to the store in five simulated minutes.

**Copies that no chain names** are deleted once, when a directory comes back under a new identity: an older disk brings back
files whose deaths have been forgotten. Doing so at every start would be tidier, but after the metadata is restored from a
backup those files are all that is left of what it forgot. The price is that a file prepared for a handover, by a node that
crashed before it was used, stays. It is empty.

## Retention by size

What does `--retain-bytes` count? An estimate of the space that one copy takes on a disk, worked out from a segment's bytes and its number of batches.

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

The estimate can also be far too high, so since [that bug](bugs/retention-keeps-too-little.md) the replicas are asked after all, and it is only the most that is counted.

The rest is the segment that straddles the limit, the open one, and that spare. A segment rolls at a quarter of the limit, but at most once a second, which at this rate is half the limit.
At a quarter of that rate, `TestRetentionBySizeBoundsWhatIsOnTheDisk` saw peaks of 5.9 to 7.3 MiB.
