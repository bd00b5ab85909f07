# Scrubbing an archive

**Question.** How is damage to an archive found, and what repairs it?
**Answer.** A `Fill` checks what is there already, so one with no source is a scrub. A mirror is the same objects at a second URL, and is the source for a repair.
**Commits.** `archive, keeper: archives are scrubbed, and can have a mirror`.

**The problem.** Archiving gave up three scrubbed copies for one that nobody read. After an object was removed, `status` went on saying healthy.

| A second copy | Why not, or why |
|---|---|
| Leave it to the storage's own replication | That copies a deletion or an overwrite too, and a shared folder may have none |
| Keep one copy on a node's disk | The archive exists because the disks are too small. A segment would have two protocols, in every step of repair, retirement and reading |
| Two placements, one in each archive | The same change to the chain and the keeper |
| **One placement with two locations** | The objects are a function of the batches, so both locations hold the same bytes under the same names. Only the archive loglet has to know |

The keeper already audited a disk's copy by filling it from a source that always fails, and recorded damage by marking the segment as not whole. The archive
now goes the same way, so it has no repair step and no state of its own. The price is that a repair rewrites the whole segment at the damaged location, and that
a location which is merely unreachable during a scrub is reported, and read again later.

Two details matter. A read that meets a damaged block returns the blocks before it, or else two copies that were damaged in different blocks of one read would both
fail it. And a move outranks a repair in an archive, or else a location that is gone for good could never be left.

A scrub reads the whole archive, within `--repair-rate`, which in S3 may cost money. Comparing sizes in a listing would be cheaper, but misses a flipped bit.
So the period is a setting of its own.
