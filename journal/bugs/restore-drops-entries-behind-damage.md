# After a restore, `accept-loss` drops intact entries behind a damaged batch

Found in a review, a loss. **Fixed.**

- **How it showed.** In four ways, in the simulator. Two gave entries up with no file: those behind a hole in the segment before a missing one, and all those of a last segment whose first batch was damaged.
  Two put entries in a file that could have stayed in the log: those of the last segment that had committed behind a hole, and those of a remnant's batch that had the trim point inside it.
- **Cause.** A rebuild believed a copy's commit point, and looked for unproven batches, only as far as the first hole, and only in segments with a description. A remnant's copy had to begin at the trim point.
- **Fix.** It looks as far as any copy goes. A last segment that only a manifest names gets an open stand-in, whose remnant `accept-loss` keeps as it does a sealed one's. A remnant's copy may begin before the trim point.
  A copy with fillers would lack the unproven batches of the segment before a missing one, so the command refuses to make it until the missing one is back or given up, and says so.
- **Tests.** In `test/sim`: `TestASegmentBeforeAMissingOneKeepsWhatIsIntactBehindALostBatch`, `TestALastSegmentThatHasLostItsDescriptionKeepsTheRest`,
  `TestTheLastSegmentOfARestoredLogKeepsWhatCommittedBehindALostBatch` and `TestARemnantKeepsTheBatchThatHasTheTrimPoint`.
- **Cost.** In that one case two losses must be accepted out of order.
