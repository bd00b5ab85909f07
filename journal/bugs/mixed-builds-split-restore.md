# A restore of a half-upgraded cluster splits it

Found by a model testing the operator's tools, a stall. **Fixed.**

- **How it showed.** Each machine was restored with the build that it had, some with 0.2.0. `status` then called running nodes down, and advised `node vouch` or `accept-loss`.
  Starting all with the new build mended it with nothing lost, but no message said so.
- **Cause.** [A restore](../../node/restore.go) requires the newest cluster version that its build knows. The nodes founded the cluster together, and the new ones then refused the old.
- **Fix.** A restored node [compares builds](../../node/version.go) before it founds or joins a cluster with another, and tells an older one nothing. The logs of both say which release to start, and the restore then goes on.
- **Attack.** At first such a cluster never answered 0.2.0 again, so a rehearsal of 0.2.0 could not see that it was running. A model found that by reading. Only a node of the same restore is refused now.
- **Rejected.** To restore at the older version. A node of 0.2.0 might then rebuild the logs, with the losses that this release has fixed.
- **Cost.** Such a restore serves nothing until its initial members are upgraded. The node info has an optional field, and its request a header.
- **Tests.** `TestTheRestoreOfAHalfUpgradedClusterWaitsForTheNewBuild` and `TestARehearsalOfTheEarlierBuildSeesALiveClusterThatWasOnceRestored`, in `test/e2e`. They need 0.2.0's build, so only `make upgrade-check` runs them.
- **Not fixed.** [Other cases](../../docs/known-issues.md#without-a-test-yet) remain, and have no marked test yet.
