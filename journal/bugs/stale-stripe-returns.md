# A stripe with entries that were given up comes back in a restore

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** A striped segment lost a batch while one of its machines was away. The loss was accepted, and the segment went back to `striped`. A restore with that machine put its old copy into one group with the new ones, which have a filler there.
- **Cause.** Only a segment's first batch says how often it has been salvaged, and only the first stripe has that.
- **Fix.** A segment with fillers moves to `striped` with one stripe, so each copy has the first batch.
- **Tests.** `TestWhatWasGivenUpDoesNotComeBackWithAStripe`, in `test/sim`.
- **Cost.** Such a segment is read from one group of disks.
