# A restore does not find an archived segment whose index is damaged or missing

Found in a review, a loss. **Open.**

- **How it shows.** The index is damaged in every location, and the metadata is restored before a scrub has written it again. The restore takes the segment for missing, and `accept-loss` gives up its positions, though its parts are intact.
  This is read from the code. The test shows only that the archive tells a restore nothing of such a segment.
- **Cause.** A restore lists an archive by its indexes, and takes each segment's length from one. Parts without an index may also be those of a copy that was never finished, or was being deleted.
- **Not tried.** The [search of the parts](archive-bit-costs-segment.md) could offer the segment as a remnant. There was no time to test a change to restores.
- **Meanwhile.** Put the index back from a backup of the archive, and restore again before you accept the loss. A mirror avoids it.
- **Tests.** `TestARestoreIsToldOfASegmentWhoseIndexIsDamaged`, in `internal/loglets/archive`, which is marked.
