# The disk format

- **Question.** After a crash, how does a replica tell a torn write from the loss of something that was synced?
- **Answer.** Each copy is one file of frames. A header says what was synced when it was written, and each sector has a checksum.
- **Status.** It stands. The format without checksums in its sectors was removed in `5c17673`.
- **Commits.** The first format is `0c9bf64`, and the checksums came with `a6567d0`. Encoding in parts is `674acf6`, which was not kept.

A replica's "I don't have it" can cut acknowledged entries off a log. So after any crash the storage has to say
truthfully which of two things happened: a write was torn and never acknowledged, or something synced was lost.
It also has to hold terabytes in constant memory, and restart without reading them.
The bytes are drawn in `internal/storage/disk/frame.go`, `sector.go` and `sidecar.go`.

## Decisions

**One file for each copy.** A journal shared by all copies would save syncs when many logs are busy, but then bytes are
written twice or a trim frees nothing until its neighbours go. Not built, so not measured.

**A group of small frames for each sync**, not one frame. With one frame of up to 8 MiB, an index point in its middle
would need a second way to parse, and one bad header would cost all of it. With frames of 256 KiB a read, a scrub and a
recovery parse the same thing. The price is 2 KiB of padding for each, on average.

**Proof of a sync is a field.** Once a group has several frames, "a valid later frame means damage" is wrong: a power cut
can keep the second frame and tear the first. Each header names the position below which all was synced when it was
written. The search for such a header goes to the end of the file, as damage has no greatest length.

**Reopening writes the last group again**, and only then syncs. A sync alone is not enough where there is a page cache:
after a failed one the blocks look clean and no later sync writes them. Frames behind a torn one are erased at the same time.

**A nonce in the file's name**, repeated in every header and seeding every batch's checksum. Recycling a file is then one
rename, with no zeroing.

**The sidecar is replaced by a rename.** It is only a cache, and writing it in place would be cheaper. But it is also the
only proof that the last group was synced, and an ordinary crash should not be able to take that away.
Calling it a cache misled us: a failed write of it was shrugged off. A simulated run then closed the file, damaged its last frame and had a seal believe
the replica, with no crash at all. Now the write is tried again, and a run remembers how far each closed file was synced.

## A checksum in each sector

At first a flaw in a last group that no sidecar covered was always a tear. We wrote that down as an exception, and called it undecidable. Then four
simulated runs in 1.3 million lost acknowledged batches by it: the power failed, bits flipped on one replica, and its disk was vouched for while the other holder was away.
It is not undecidable. A tear leaves each sector old or new, and damage seldom does.

| Option | |
|---|---|
| Call every flawed end damage | A power cut tears every replica of a busy segment, and none could testify |
| A second sync, of a mark, before the acknowledgement | Decides every case, and puts two syncs in every wait |
| The mark after the acknowledgement | Only narrows the window, and the simulator's damage takes the mark too |
| Take a header that is nearly right for damage | No new format, but blind to damage in a batch |
| Checksums of the sectors in the header | Says which sector is wrong, but not whether it is old or spoilt |
| No recycling, so that old means zeros | No new format, but batches have zeros too, and new blocks are written at a fifth of the speed |
| A stamp of the write in each sector, as in NTFS | Sees flipped bits, but junk has no stamp and passes for old |
| **Each sector checks itself** | Chosen. The others were only reasoned about |

The checksum is seeded with the sector's position and, on purpose, not with the nonce. So what a recycled file held before is as sound as what replaces it, and
the rule needs no knowledge of which write was under way: a sector that is neither sound nor zeros is damage. It follows that a file is not recycled if
this run has seen damage in it, and that the format is in the file's name, where damage cannot hide it.

Only the first frame that is missing or flawed is judged. Damage further on, in a recycled file's unused part, has cost nothing. If a new copy happens to end just there,
it says that it is damaged when it is not, and is made again.

The price is 0.8% of the space, a pass over the bytes each way, and a directory that older builds refuse. All four seeds now pass, on the commits where they failed with only this
change applied. In 2933039121 the course is the same up to the seal, which now says `n1 has lost data`, and waits.
Four tests had used a flipped bit to stand for a tear; they now put a sector back to zeros.

Three runs of each format, by turns, in two series. The medians at 150,000/s showed no difference that both series agreed on: 2.5-2.7 ms before and 2.7-3.3 after, and then 2.7-3.0 and 2.5-3.4.

| Maximum throughput, thousands a second | First series | Second |
|---|---|---|
| Before | 525, 803, 777 | 325, 759, 694 |
| **With checksums** | 638, 734, 708 | 766, 728, 638 |
| And a large group encoded in four parts at once (`674acf6`) | | 806, 734, 722 |
| And written in those parts too (the same commit) | | 222, 774, 713 |

So the checksums may cost up to a tenth of the ceiling. Encoding in parts won about 6% back, for a tenth more CPU, which is less than runs differ by. It was removed.

## What it cannot tell

A sector of the last group that reads as zeros, or as that place in this or another copy's file once did, is a tear as far as anything on the disk can show. The sidecar settles it
2 s after the last write, or at a clean stop; after a crash, 2 s after the copy is next opened. The same goes for a file that loses its
end beyond the sidecar, and for a copy that vanishes whole: those are older disks, which only other nodes can notice.

A block that cannot be read counts as damage in a read or a scrub. Beyond the sidecar's end it fails the opening instead,
and the copy answers nothing.

## Figures

On a 32-core virtual machine with ext4:

| | |
|---|---|
| Opening a store of 10,000 copies | 70 ms |
| Then opening one small copy | 92 µs |
| Memory for 1,000 open copies of one batch each | 6.4 MiB just after the writes, 3.8 MiB once idle |
| Reading at the tail, from memory | 64 ns, one allocation |

An index takes 32 bytes for 256 KiB, and those of copies not in use are dropped beyond 16 MiB in all. That bound is
arithmetic; it has not been measured on a store of terabytes.

## What the tests caught

`TestCrashAtEveryOperation` kills the process or cuts the power before each write, sync and change to the directory, about
a thousand in all. It then recovers, writes on and cuts the power again.

One real bug: damage found while reopening was saved with the next sidecar, 2 s later. If the file had been cut short, a
write in that time made it long enough again, and after a crash the copy no longer said that it was damaged. It is now
saved before the copy is used.

Twelve bugs were planted, one at a time, and the package's tests caught each: no sync; no sync of the directory on creating,
on deleting, or on opening; no rewrite of the last group; no erasing behind a torn frame; no proof from later frames; proof
from any later frame; no nonce; no batch checksum; a retry after a failed sync; a deletion that does not wait for the write
in flight. The missing sync on opening and the hasty deletion were caught only by the crash test.
