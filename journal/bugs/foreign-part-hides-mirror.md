# Another segment's part hides an intact mirror, which `accept-loss` then deletes

Found in a review, a loss. **Fixed.**

- **How it showed.** One segment's part and index were copied over another's, in the archive but not in its mirror. Reads timed out while `status` stayed healthy. `accept-loss` gave up 100 entries, and deleted the mirror's good part.
- **Cause.** The part passed the checksums of the index that came with it. So the archive took that location for intact, and never turned to the other. Only its caller noticed that the batches were another segment's.
- **Fix.** The caller [says which segment it expects](../archive.md#whose-part-it-is), and each location is judged by that. A read turns to the other location, and the scrub mends the first from it.
- **Tests.** `TestAnotherSegmentsObjectsAtOneLocationAreMendedFromTheOther`, in `internal/control/repair`, for both formats and both locations.
- **Cost.** One comparison for each block that is read.
