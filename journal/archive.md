# The archive

- **Question.** How are segments kept in an object store, when two nodes may write one at once, and objects may be damaged?
- **Answer.** The objects are a function of the batches and the placement. So racing writers agree, a scrub is a fill without a source, and a mirror is the same objects at a second URL.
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

## Whose part it is

**The problem.** In format 4 nothing ties a part to its name, and a search of a damaged part guesses where batches begin from bytes that writers chose. That caused four bugs:
[a hidden mirror](bugs/foreign-part-hides-mirror.md), which cost 100 entries of 100, [a stuck `accept-loss`](bugs/foreign-part-stops-accept-loss.md), [a made-up entry](bugs/batch-within-an-entry.md),
and [a restore that needed the index](bugs/restore-needs-index.md).

**Without a new format**, the caller names the segment that it expects, in a field of the placement that is never stored. Each location is then judged by itself, like a replica. That ends the first two bugs,
but a restore has no segment to expect, and a writer may learn a segment's ID. The options for a new format were reasoned, and only the last was built.

| Format 5 | Why not, or why |
|---|---|
| A header on each part | One damaged sector loses the identity of 8 MiB, and it says nothing about where batches begin |
| A keyed hash of the placement, the part and the position before each batch | Eight more bytes a batch, and a second layout for every reader. Damage to the hash costs a batch that is intact |
| **XOR a hash of the placement's ID over each batch's segment ID and offset** | The layout and the sizes stay the same, and format 4 is the zero stamp. The batch's own checksum then proves whose it is |

The key is the placement's ID because that is drawn after the seal, so no entry can depend on it. The format is in the objects' names, since a restore must know it even when the index is gone:
a part in format 5 that was searched as format 4 would yield only the made-up batches. It is in the placement too, so that two nodes which fill one placement across the rise of the cluster version write the same bytes.

A flag on the last batch would let a restore tell a finished copy without its index. It was left out: the next segment's description gives the length, and no log goes on from such a copy.

**Format 4 is not rewritten.** That would upload every archive again after an upgrade, and fail on one that is read-only. Instead its search serves only what it can prove, and a scrub stores [digests that prove each batch](bugs/batch-within-an-entry.md). Archiving to another URL, or with another mirror, writes format 5, or at cluster version 3 [format 6](bugs/old-build-misreads-archive.md).

## Slow is not damaged

Each request had a deadline of 5 s, so an archive that sent 0.7 MB/s [failed every scrub](bugs/slow-archive-called-damaged.md). Requests now fail only when they stall, and only an answer counts as damage.
The chain still records one bit, that the segment is not known to be whole. The reason stays with the segment's caretaker, which retries and so always has a fresh one. Recording it in the chain would have needed a new format, and could go stale.

Without deadlines, a move to a slow archive could keep its log's repair waiting for hours, since a node takes one log's moves and replacements in turn. So such a move looks every ten seconds for copies that its node has to replace,
and is dropped until they are done. A replacement that has already failed does not count, because it may need the room that archiving frees.
