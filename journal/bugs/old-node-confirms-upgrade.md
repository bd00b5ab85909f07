# `upgrade confirm` succeeds at a node of 0.2.0, and raises nothing

Found by `make upgrade-check`, a wrong answer in no release. **Fixed.**

- **How it showed.** In a half-upgraded cluster the command printed "the cluster version is 2", and exited with 0.
- **Cause.** To the node that answered, version 2 is the newest.
- **Fix.** The command fails if the version that was reached is not the newest that it knows.
- **Tests.** `TestAnUpgradeCanBeUndoneUnderLoadUntilItIsConfirmed`, from `a9582569`.
