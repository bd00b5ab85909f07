# A restore does not find an archived segment whose index is damaged or missing

Found in a review, a loss. **Partly fixed.**

- **How it showed.** The index is damaged or missing in every location, and the metadata is restored before a scrub has written it again. The restore takes the segment for missing, and `accept-loss` gives up its positions, though its parts are intact.
- **Cause.** A restore lists an archive by its indexes, and took each segment's length from one.
- **Fix.** An index is written last and deleted first, so even a damaged one shows that the copy was finished. The length then comes from the [search of the parts](archive-bit-costs-segment.md).
- **Still open.** An index that is missing. Such parts may also be those of a copy that was never finished, or was being deleted, and a restore must neither prefer those to a better copy nor wait for them.
  That was not tried, for lack of time. Put the index back from a backup of the archive, and restore again before you accept the loss. A mirror avoids it.
- **Tests.** In `internal/loglets/archive`: `TestARestoreIsToldOfASegmentWhoseIndexIsDamaged`, and `TestARestoreIsToldOfASegmentWhoseIndexIsMissing`, which is marked.
- **Cost.** A restore reads all the parts of a segment whose index is damaged.
