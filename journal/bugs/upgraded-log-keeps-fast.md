# An upgraded log keeps the fast commit rule

Found in a review by a model, a loss. **Fixed.**

- **How it showed.** 0.2.0 made a log with no flags. After the upgrade and `upgrade confirm`, two replicas lost their last write while the third was paused. An acknowledged entry was replaced, and `status` was healthy.
- **Cause.** 0.2.0 gave every log `fast`. 0.2.1 changed only the default, and left the swap of existing logs to a step in the changelog. The documents called the risk one that "you choose", but nobody had.
- **Fix.** That rule no longer exists: `fast` now names [the fourth copy](../fourth-copy.md), and until the confirmation this build commits such a log on its witnesses. So a restore, which raises the version without a confirmation, leaves no log on it either.
- **The first fix**, in `94f429be`, had `upgrade confirm` swap every such log that `--keep-fast` did not name.
  `status` warned of the logs on `fast`, at any version. A tester found that it named six at most, so `--all` came to list every one. That also covered a restore, which raises the version without a confirmation.
- **Rejected.** To swap from the command line would leave out an older `switchyard` and the API. To move only the logs that nobody chose it for is impossible, since no chain records that.
- **Test.** `TestNoBatchSkipsTheWitnessesBeforeAnUpgradeIsConfirmed`, in `test/sim`.
- **Cost.** A log that cannot be swapped holds the confirmation up, until it is mended or named.
