# A restore of a half-upgraded cluster splits it

Found by a model testing the operator's tools, a stall. **Open.**

- **How it shows.** Each machine is restored with the build that it has, some with 0.2.0. `status` then calls running nodes down, and advises `node vouch` or `accept-loss`.
  Starting all with the new build mends it with nothing lost, but no message says so.
- **Cause.** By reading, [a restore](../../node/restore.go) requires the newest cluster version that its build knows, so the new nodes refuse the old.
- **Not tried.** No fix has been tried yet. Try having the initial members compare versions before they found the cluster, and naming the nodes that need the new build.
- **Test.** `TestAHalfUpgradedClusterIsRestoredWithTheBuildsThatItHas`, in `test/e2e`, which is marked. It needs 0.2.0's build, so only `make upgrade-check` runs it.
