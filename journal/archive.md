# The archive's format

**The problem.** A reader asks for batches by offset, a megabyte at a time. Two nodes may fill the same placement at once,
either may die, and the loop must not block. Nothing here was decided by measurement: the only S3 server at hand runs
inside the tests.

| Layout | Why not, or why |
|---|---|
| One object for a segment | One upload of up to 16 GiB, streamed from a task through a pipe, with no progress that a timeout could judge |
| One object for each answer of the source | Boundaries depend on who read what, so two fillers would write different objects under one name |
| An index of every batch | A trickle makes millions of batches in a segment, and every reader would fetch megabytes first |
| **Parts of 8 MiB, blocks of 256 KiB, and an index of blocks, written last** | Boundaries are a function of the batches alone, so racing fillers write the same bytes. The index of 512 MiB is 64 KiB |

An interrupted fill starts again, which costs one segment at most. Names start with two digits of the ID rather than with a
folder for each segment, because a deletion lists a prefix, and a folder store would otherwise leave empty folders behind.

**Three copies are given up for one**, so a move to another protocol reads everything back against the segment's checksum
before it switches, which doubles its cost. Another node must also read the last batch. That is for the likeliest mistake, a
`file://` path that exists on every machine and is shared by none. It is not tested, since the tests' nodes share one disk.

**A late write** can land after the placement was deleted, if a trim overtakes the mover. Tombstones in the bucket would
catch it, and would stay for ever. Instead the mover lets its write finish, looks at the chain, and condemns the placement
again. A mover that dies in just that moment leaks one part.

**Not done.** Archived segments do not come back to disks. [Scrubbing and mirrors](archive-scrub.md) came later.
