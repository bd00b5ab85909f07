# The disk format

A replica's "I don't have it" can cut acknowledged entries off a log. So after any crash the storage has to say
truthfully which of two things happened: a write was torn and never acknowledged, or something synced was lost.
It also has to hold terabytes in constant memory, and restart without reading them.
The bytes are drawn in `internal/disk/frame.go` and `sidecar.go`.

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

## What it cannot tell

If the last group is damaged and no sidecar covers it, it looks torn and is dropped without a word. The sidecar follows
the last write by 2 s, or comes with a clean stop; after a crash, 2 s after the copy is next opened. So this takes a crash
and then damage to that very group, or damage to both files. Calling every flawed end damage would close the gap, but a
power cut could then leave every replica of a busy segment unable to testify. The same goes for a file that loses its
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

`TestCrashAtEveryOperation` kills the process or cuts the power before each write, sync and change to the folder, about
a thousand in all. It then recovers, writes on and cuts the power again.

One real bug: damage found while reopening was saved with the next sidecar, 2 s later. If the file had been cut short, a
write in that time made it long enough again, and after a crash the copy no longer said that it was damaged. It is now
saved before the copy is used.

Twelve bugs were planted, one at a time, and the package's tests caught each: no sync; no sync of the folder on creating,
on deleting, or on opening; no rewrite of the last group; no erasing behind a torn frame; no proof from later frames; proof
from any later frame; no nonce; no batch checksum; a retry after a failed sync; a deletion that does not wait for the write
in flight. The missing sync on opening and the hasty deletion were caught only by the crash test.
