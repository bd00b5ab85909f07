# A damaged archive serves a batch that a writer has made up inside an entry

Found by a tester of [the search for intact batches](archive-bit-costs-segment.md), which caused it. A wrong answer. **Partly fixed.**

- **How it showed.** An entry held a well-formed batch with its own segment's ID. After one bit of the real batch's header had flipped in the archive, or the part was cut short there, reads gave the made-up entry, even for an intact position before it.
  It takes a writer who knows the open segment's random ID. The tester read that from a node's disk, and found no call that shows it.
- **Cause.** The search went byte by byte through a batch whose header did not parse, and took whatever had the ID and a sound checksum.
- **Fix.** It passes over the batch that is due, if its stated length leads to something of the segment. That covers any one bit of a batch's length or header, except in the first of a part or after other damage.
- **What is open.** A header that is gone altogether, a part that is cut short, or an entry that also holds enough false ends to hide a damaged length.
  Where the rest of the block is gone too, no search can tell: a lost header before a made-up batch leaves the same bytes as a lost batch before a true one. Where the block's directory is intact it could rule most out, which was not tried.
  To take nothing behind such damage would bring back the old bug, which destroyed intact entries with no writer's help. So that fix stays.
- **Tests.** `TestABatchWithinAnEntryIsNotServedAfterAFlippedBitInItsHeader`, in `internal/loglets/archive`. `TestABatchWithinAnEntryIsNotServedOnceItsHeaderIsGone` is marked as expected to fail.
- **Cost.** None.
