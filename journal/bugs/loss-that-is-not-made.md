# `accept-loss` says that positions are lost, and the log then finds its end

Found by a tester, a wrong answer. **Fixed.**

- **How it showed.** A segment's only node returned just after its loss was accepted. The command said that positions 0 to 2,000,000,000,000 were lost. The log went on at position 5, with all its entries and in the old generation.
- **Cause.** An accepted end counts only if the handover finds no other, so that an operator's mistake costs nothing. The answer was worked out before the handover.
- **Fix.** The node answers from the chain. `end_found` says that the log has made no gap, and `pending` that it has yet to go on. The command waits for a pending loss until 15 s after it asked, and says which of the three it was.
- **Old leaders.** A log that finds its end has lost no fence, since its next sequencer has every batch's effect before it begins. The deposed leaders stay out, and the last one stays in.
- **Turned down, on paper.** To make the gap in any case would give readers `LOST` and depose the leader where nothing was lost. `TestAnAcceptedLossDoesNotCoverLaterAppends` requires the opposite.
- **Tests.** `TestALossIsNotReportedIfTheEndIsFoundAfterAll` and `TestALossIsPendingUntilTheLogHasGoneOn` in `internal/control/repair`, and `TestAcceptLossSaysWhatIsNotCertainlyLost` in `cli`.
