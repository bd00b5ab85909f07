# After `accept-loss` of an open segment, readers still wait at its hole

Found by the simulator, a hang. **Fixed.**

- **How it showed.** In seed 40000008073 three machines were lost with the store. The command succeeded and the log went on, but nobody could read past a lost batch until it was given again.
- **Cause.** An open segment's holes are filled just after it has been sealed. Repair revised the segment at that moment, and the one attempt gave way.
- **Fix.** It is made up to four times. If all fail, `status` still asks for the command again.
- **Tests.** `TestTheHolesOfAnOpenSegmentAreFilledThoughItIsRevisedMeanwhile`, in `test/sim`, revises the segment at that moment. `TestAnAcceptedLossFillsAHoleThoughRepairOvertakesIt` runs the seed.
- **Cost.** None.
