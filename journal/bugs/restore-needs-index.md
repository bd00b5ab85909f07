# A restore does not find an archived segment whose index is damaged or missing

Found in a review, a loss. **Fixed.**

- **How it showed.** The index is damaged or missing in every location, and the metadata is restored before a scrub has written it again. The restore takes the segment for missing, and `accept-loss` gives up its positions, though its parts are intact.
- **Cause.** A restore lists an archive by its indexes, and took each segment's length from one.
- **Fix.** An index is written last and deleted first, so even a damaged one shows that the copy was finished. The length then comes from the [search of the parts](archive-bit-costs-segment.md).
- **A missing index.** A restore now lists an archive by its parts too. Such parts may be those of a copy that was never finished, or was being deleted. Their batches are true all the same, since only sealed segments are archived.
  So the copy is used only if no other reaches as far, no other copy is deleted for it, and no log goes on from its end.
- **Tests.** `TestARestoreIsToldOfASegmentWhoseIndexIsDamagedOrMissing` in `internal/loglets/archive`, `unindexed_test.go` in `internal/recovery`, and `TestARestoreFindsArchivedSegmentsThatHaveLostTheirIndexes` in `test/e2e`.
- **Cost.** A restore reads all the parts of a segment whose index is damaged or missing.
