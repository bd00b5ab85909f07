# Rolls in quick succession fail with "a handover was left half done"

Found with a chain of 20,000 segments, a pause. **Fixed.**

- **How it showed.** With no fault, 413 of 20,585 rolls of small segments failed, and paused appends for 35 ms at the median. Six processes on a busy machine repeated that in 2 of 192.
- **Cause.** After a roll the standby prepares a successor of its own, and then replaced whichever the chain named by then. That could be the next roll's. The standby asks that one's node first, but may have heard of the successor before that node has, and then sealed it.
- **Fix.** A standby replaces only the successor that it had decided to replace.
- **A wrong guess.** Rolls at random intervals in the simulator did not show it, since the standby there never hears first. The scenario holds the store's answer back.
- **Tests.** `TestAStandbyLeavesAloneASuccessorThatAppearsWhileItPreparesItsOwn` in `test/sim`.
