# A restore of a half-upgraded cluster splits it

Found by a model testing the operator's tools, a stall. **Partly fixed.**

- **How it showed.** Each machine was restored with the build that it had, some with 0.2.0. `status` then called running nodes down, and advised `node vouch` or `accept-loss`.
  Starting all with the new build mended it with nothing lost, but no message said so.
- **Cause.** [A restore](../../node/restore.go) requires the newest cluster version that its build knows. The nodes founded the cluster together, and the new ones then refused the old.
- **Fix.** A restored node [compares builds](../../node/version.go) before it founds or joins a cluster with another, and tells an older one nothing. The logs of both say which release to start, and the restore then goes on.
- **Attack.** At first such a cluster never answered 0.2.0 again, so a rehearsal of 0.2.0 could not see that it was running. A model found that by reading. Only a node of the same restore is refused now.
- **Rejected.** To restore at the older version. A node of 0.2.0 might then rebuild the logs, with the losses that this release has fixed.
- **Cost.** Such a restore serves nothing until its initial members are upgraded. The node info has an optional field, and its request a header.
- **Tests.** `TestTheRestoreOfAHalfUpgradedClusterWaitsForTheNewBuild` and `TestARehearsalOfTheEarlierBuildSeesALiveClusterThatWasOnceRestored`, in `test/e2e`. They need the previous release's build, so only `make upgrade-check` runs them.
- **Second fix.** If 0.2.0 had run `metadata restore` everywhere, the two builds still founded the cluster together. An initial member now requires its own cluster version as it starts on a restored directory, which 0.2.0 then cannot open.
  And `status` names the nodes whose builds are refused, as `NODE_OUTDATED`, and meanwhile does not advise `accept-loss` for the logs that wait. The tests are in `mixed_restore_test.go`.
- **Still open.** The tests now run against 0.2.1, which does the same. If all the initial members run the older release, only they serve a status. It calls the newer nodes down and mentions `accept-loss`, though those nodes' logs name the release.
  With an own etcd that this release has filled, a node of 0.2.0 exits over `format "4"` before it speaks to any other, so it just counts as down. Both messages are 0.2.0's, and nothing was tried. Upgrading every node mends both.
  The marked test is `TestTheStatusOfARestoreThatTheEarlierBuildHasFoundedNamesTheRelease`.
