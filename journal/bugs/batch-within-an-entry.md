# A damaged archive serves a batch that a writer has made up inside an entry

Found by a tester of [the search for intact batches](archive-bit-costs-segment.md), which caused it. A wrong answer. **Fixed.**

- **How it showed.** An entry held a well-formed batch with its own segment's ID. After one bit of the real batch's header had flipped in the archive, or the part was cut short there, reads gave the made-up entry, even for an intact position before it.
  It takes a writer who knows the open segment's random ID. The tester read that from a node's disk, and found no call that shows it.
- **Cause.** The search went byte by byte through a batch whose header did not parse, and took whatever had the ID and a sound checksum.
- **A first fix** passed over the batch that was due, if its stated length led to something of the segment. That did not cover a header that was gone, or a part that was cut short.
  In format 4 no search can: a lost header before a made-up batch leaves the same bytes as a lost batch before a true one.
- **Fix.** [Format 5](../archive.md#whose-part-it-is) stamps each batch with a hash of its placement's ID, which is drawn after the last entry was written.
  In format 4 a batch is served only if it begins where one is known to begin. `accept-loss` saves any other that looks intact to its file, for the operator to judge.
- **Tests.** The three tests named `TestABatchWithinAnEntryIsNotServed...` in `internal/loglets/archive`, and `TestAnAcceptedLossSavesWhatFormat4CannotProveBehindALostHeader` in `internal/control/repair`.
- **What that cost.** In format 4, with no intact mirror, a lost header also took the batches behind it out of the log, and into that file. That went as far as the next known beginning: about 16 KiB of small batches,
  the rest of a block of large ones, or the rest of the part if the index is lost too.
- **Fix for that.** A scrub stores a digest of each batch beside an intact segment of format 4, and the search serves any batch that has its digest. It takes 8 bytes a batch.
  `TestALostHeaderInAnArchiveFromBeforeAnUpgradeCostsNoIntactBatch` in `internal/control/repair` shows it.
- **Rejected.** A rewrite as format 5 would double an archive's space until the old objects may go. The next batch's checksum of its predecessor is a CRC, which a writer can match.
- **A limit remains.** No fix is possible for damage that comes before the digests: before the segment's first scrub, or in an archive that takes no writes. In one run the headers of batches 4 and 5 are zeroed, and batch 5's last entry ends with a made-up batch 5 of the same CRC.
  In the other, batch 4 is longer and is zeroed whole, and that batch 5 is the true one. The archives have the same bytes. No answer is wrong there: `TestWhatFormat4CannotProveBeforeItsFirstScrubIsNeverServedAndIsSaved` requires that those batches are never served, and are saved.
