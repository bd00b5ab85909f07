# Another segment's bytes in an archived part stop `accept-loss`

Found by a tester of [the search for intact batches](archive-bit-costs-segment.md), which caused it. A hang, or a loss. **Partly fixed.** Nothing is served wrongly, since a reader checks each batch's segment.

- **How it showed.** With the first 4 KiB of a part from another segment, `accept-loss` was refused on three nodes, and on one it gave up all 1,000 entries. With the whole part from another, its dry run timed out.
- **Cause.** The search took the segment's ID from the part's first batch, and so reported the foreign batches as held, and none of the true ones.
- **Fix.** It takes the ID from a block of the part that passes the index's checksum.
- **What is open.** A part with no such block, or no index. By reading, so is one whose first batch is damaged, and which is cut short inside an entry that holds another segment's batches. Before the search all of those were given up too. An archive is not told its segment's ID, and to pass that down changes the interface of loglets, which was not tried.
- **Tests.** `TestAnotherSegmentsBytesAtTheStartOfAPartCostOnlyWhatTheyCover`, in `internal/loglets/archive`. `TestAnotherSegmentsPartHoldsNothing` is marked as expected to fail.
- **Cost.** None.
