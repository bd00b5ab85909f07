# Another segment's bytes in an archived part stop `accept-loss`

Found by a tester of [the search for intact batches](archive-bit-costs-segment.md), which caused it. A hang, or a loss. **Fixed.** Nothing is served wrongly, since a reader checks each batch's segment.

- **How it showed.** With the first 4 KiB of a part from another segment, `accept-loss` was refused on three nodes, and on one it gave up all 1,000 entries. With the whole part from another, its dry run timed out.
- **Cause.** The search took the segment's ID from the part's first batch, and so reported the foreign batches as held, and none of the true ones.
- **Fix.** Every read, scrub and search tells the archive which segment it expects. In [format 5](../archive.md#whose-part-it-is) another placement's batches also fail their checksums.
  A first fix took the ID from a block that passed the index's checksum, which left the bug in any part without such a block.
- **Tests.** `TestAnotherSegmentsBytesAtTheStartOfAPartCostOnlyWhatTheyCover` and `TestAnotherSegmentsPartHoldsNothing`, in `internal/loglets/archive`.
- **Cost.** None.
