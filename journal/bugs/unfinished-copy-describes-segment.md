# A restore takes a segment's start from a copy that does not count

Found in a review, a loss. **Fixed.**

- **How it showed.** A remnant's copy begins where its stand-in did, and links to the segment before the missing stretch. A restore that found the original segments too used whichever description it met first.
  So after an attempt that had failed, it passed over a whole intact segment. And after an attempt that a restore had cut short, the segment was no stand-in any more, though no copy could serve it.
- **Cause.** Copies were chosen by their count of salvages, and descriptions were not.
- **Fix.** A segment has the description of the copies that count. If the only one is that of a remnant's unfinished copy, it has none, and is a remnant again.
- **Tests.** `TestASegmentHasTheStartOfTheCopiesThatCount`, in `internal/recovery`, and `TestARemnantIsKeptThoughTheFirstCopyOfItWasCutShortByARestore`, in `test/sim`.
- **Cost.** None.
