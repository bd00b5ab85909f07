# A second `accept-loss` gave up the entries that the first had kept of a remnant

Found in a review, a loss. **Fixed.**

- **How it showed.** A segment had lost its first batch, and `accept-loss` kept the rest. After another restore one more batch was damaged, and the next `accept-loss` gave up all that followed it, with no file.
- **Cause.** The copy's description was made from the stand-in, which names where the remnant is. The restore brought that back, and the command looked there, among copies that had been deleted.
- **Fix.** The description has no remnant, and no unproven batches.
- **Tests.** `TestASegmentThatWasKeptFromARemnantKeepsItsEntriesInALaterLoss`, in `test/sim`.
- **Cost.** None.
