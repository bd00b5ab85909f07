# 0.1.0 opens a later build's directories, and refuses a true retry

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** 0.1.0 was started on directories of `110b5a70`. It said that the cluster was healthy, and refused a true retry as a reused token.
- **Cause.** The tables of tokens had gained a stronger digest, but the data directory's format had stayed at 7.
- **Fix.** A directory has format 8 from [cluster version 2](../cluster-version.md) on: in a new or restored cluster, and once an upgrade is confirmed. Older builds refuse it, and are refused as peers.
- **What no fix covers.** Until the confirmation a directory must open in `110b5a70`, which takes exactly the format that 0.1.0 does. In that time this build does not join beside a running 0.1.0, and `status` names a node that runs it.
- **Tests.** `cluster_version_test.go` in `test/e2e`. With the real builds, `TestAColdUpgradeKeepsEverything`, `TestAnOlderBuildIsRefusedOnceTheUpgradeIsConfirmed` and `TestThisBuildDoesNotJoinAnOlderRelease`, by `make upgrade-check`.
- **Cost.** An upgrade has one more step. From 0.1.0 it takes a stop of the whole cluster, or a way through `110b5a70`.
