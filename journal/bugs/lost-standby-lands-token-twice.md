# A token lands twice after the loss of a standby's end

Found by a model testing the copies, a wrong answer. **Fixed.**

- **How it showed.** A log had failed over and back. The loss of its standby's end was accepted. A retry of an append that had been copied then landed a second time.
- **Cause.** The loss counted as a promotion, but only marked the log as promoted. The epoch rose by the gap alone, and so came to the values that the source had given out.
- **Fix.** Before it crosses the gap, the sequencer applies a promotion as it would the record of one.
- **Test.** `TestACopyThatLosesItsEndGoesBeyondEveryEarlierGenerationAndEpoch`, in `test/e2e`.
- **Cost.** None.
