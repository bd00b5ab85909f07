# A damaged archive serves a batch that a writer has made up inside an entry

Found by a tester of [the search for intact batches](archive-bit-costs-segment.md), which caused it. A wrong answer. **Partly fixed.**

- **How it showed.** An entry held a well-formed batch with its own segment's ID. After one bit of the real batch's header had flipped in the archive, or the part was cut short there, reads gave the made-up entry, even for an intact position before it.
  It takes a writer who knows the open segment's random ID. The tester read that from a node's disk, and found no call that shows it.
- **Cause.** The search went byte by byte through a batch whose header did not parse, and took whatever had the ID and a sound checksum.
- **A first fix** passed over the batch that was due, if its stated length led to something of the segment. That did not cover a header that was gone, or a part that was cut short.
  In format 4 no search can: a lost header before a made-up batch leaves the same bytes as a lost batch before a true one.
- **Fix.** [Format 5](../archive.md#whose-part-it-is) stamps each batch with a hash of its placement's ID, which is drawn after the last entry was written.
  In format 4 a batch is served only if it begins where one is known to begin. `accept-loss` saves any other that looks intact to its file, for the operator to judge.
- **Tests.** The three tests named `TestABatchWithinAnEntryIsNotServed...` in `internal/loglets/archive`, and `TestAnAcceptedLossSavesWhatFormat4CannotProveBehindALostHeader` in `internal/control/repair`.
- **Cost.** In format 4, with no intact mirror, a lost header also takes the batches behind it out of the log, and into that file. That goes as far as the next known beginning: about 16 KiB of small batches,
  the rest of a block of large ones, or the rest of the part if the index is lost too.
- **Still open.** Nothing rewrites format 4 as format 5, so old archives keep that cost. A rewrite was not tried: it would double an archive's space until the old objects may go, and fail for good in one that is read-only.
  The marked test is `TestALostHeaderInAnArchiveFromBeforeAnUpgradeCostsNoIntactBatch`.
