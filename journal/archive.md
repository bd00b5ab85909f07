# The archive

- **Question.** How are segments kept in an object store, when two nodes may write one at once, and objects may be damaged?
- **Answer.** The objects are a function of the batches alone. So racing writers agree, a scrub is a fill without a source, and a mirror is the same objects at a second URL.
- **Status.** It stands.
- **Commits.** The format is `cf33be0`, and scrubbing and mirrors are `3275dd7`.

## The format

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
directory for each segment, because a deletion lists a prefix, and a file system would otherwise leave empty directories behind.

**Three copies are given up for one**, so a move to another protocol reads everything back against the segment's checksum
before it switches, which doubles its cost. Another node must also read the last batch. That is for the likeliest mistake, a
`file://` path that exists on every machine and is shared by none. It is not tested, since the tests' nodes share one disk.

**A late write** can land after the placement was deleted, if a trim overtakes the mover. Tombstones in the bucket would
catch it, and would stay for ever. Instead the mover lets its write finish, looks at the chain, and condemns the placement
again. A mover that dies in just that moment leaks one part.

**Not done.** Archived segments do not come back to disks. [Scrubbing and mirrors](#scrubbing-an-archive) came later.

## Scrubbing an archive

How is damage to an archive found, and what repairs it? A `Fill` checks what is there already, so one with no source is a scrub. A mirror is the same objects at a second URL, and is the source for a repair.

**The problem.** Archiving gave up three scrubbed copies for one that nobody read. After an object was removed, `status` went on saying healthy.

| A second copy | Why not, or why |
|---|---|
| Leave it to the storage's own replication | That copies a deletion or an overwrite too, and a shared directory may have none |
| Keep one copy on a node's disk | The archive exists because the disks are too small. A segment would have two protocols, in every step of repair, retirement and reading |
| Two placements, one in each archive | The same change to the chain and the repairer |
| **One placement with two locations** | The objects are a function of the batches, so both locations hold the same bytes under the same names. Only the archive loglet has to know |

The repairer already audited a disk's copy by filling it from a source that always fails, and recorded damage by marking the segment as not whole. The archive
now goes the same way, so it has no repair step and no state of its own. The price is that a repair rewrites the whole segment at the damaged location, and that
a location which is merely unreachable during a scrub is reported, and read again later.

Two details matter. A read that meets a damaged block returns the blocks before it, or else two copies that were damaged in different blocks of one read would both
fail it. And a move outranks a repair in an archive, or else a location that is gone for good could never be left.

A scrub reads the whole archive, within `--repair-rate`, which in S3 may cost money. Comparing sizes in a listing would be cheaper, but misses a flipped bit.
So the period is a setting of its own.
