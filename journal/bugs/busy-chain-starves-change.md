# A trim waits for as long as a migration keeps the chain busy

Found by `TestChaos`, a hang. **Fixed.**

- **How it showed.** On a swamped machine, with store writes of up to a second and a migration under way, no trim was recorded for a minute.
- **Cause.** A client's change read [its marks](late-change.md) between editing the chain and committing it. So it needed the chain to rest for two round trips, where handovers and moves need one.
  A test of the store shows that such a change loses every race. That this is what `TestChaos` met is inferred from its log.
- **Fix.** From its second try a change reads the marks first. They are still conditions of its commit. It then races as an equal, though nothing gives it a turn.
- **Tests.** `TestAChainThatSeldomRestsDoesNotHoldAChangeBack`, in `internal/meta/metastore`. `TestChaos` is unchanged.
- **Cost.** None.
