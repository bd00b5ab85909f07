# Two builds that are both called "unknown" pass for one

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** A backup claimed complete lists of revocations while two of three nodes ran 0.1.0, which keeps none.
- **Cause.** A node took an upgrade for finished once all nodes gave the same name for their builds. Every build from a source archive has the same name.
- **Fix.** Nothing compares the names any more. Each node reports the [cluster version](../cluster-version.md) that its code supports, and a backup makes no such claim.
  Handovers therefore also keep their guards during a rolling upgrade, where a node took none whose build had another name.
- **Tests.** `TestAnUpgradeCanBeUndoneUnderLoadUntilItIsConfirmed` in `test/e2e` tries to confirm at each mix of builds. `make upgrade-check` gives it two builds with the same name.
- **Cost.** None.
