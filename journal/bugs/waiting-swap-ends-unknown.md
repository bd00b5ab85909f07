# A swap that waits behind others ends with an unknown outcome

Found by a test that failed on busy cores, a broken promise. **Fixed.**

- **How it showed.** Five callers swapped one log at once. In one run of twenty on busy cores, a caller got `UNKNOWN`, though no node had failed.
- **Cause.** A chain has room for one request, and a node could lose the race for it for over 4 s. Its client then gave the attempt up, and the retry was stale. The first attempt had been stale too, but found that out only when it wrote.
- **Fix.** A waiting attempt checks whether it is stale each time that another request takes the turn. Its client then begins again with a new revision.
- **Test.** `TestRacingSwapsEndInOneChain` in `test/e2e`.
