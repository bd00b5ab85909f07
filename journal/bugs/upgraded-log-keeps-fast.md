# An upgraded log keeps the fast commit rule

Found in a review by a model, a loss. **Fixed.**

- **How it showed.** 0.2.0 made a log with no flags. After the upgrade and `upgrade confirm`, two replicas lost their last write while the third was paused. An acknowledged entry was replaced, and `status` was healthy.
- **Cause.** 0.2.0 gave every log `fast`. 0.2.1 changed only the default, and left the swap of existing logs to a step in the changelog. The documents called the risk one that "you choose", but nobody had.
- **Fix.** [`upgrade confirm` swaps every such log](../../internal/engine/fastrule.go) that `--keep-fast` does not name, and only then raises the version. So a call that is cut short can be repeated, and a later one changes nothing.
  `status` warns of the logs on `fast`, at any version. A tester found that it named six at most, so `--all` now lists every one. That also covers a restore, which raises the version without a confirmation.
- **Rejected.** To swap from the command line would leave out an older `switchyard` and the API. To move only the logs that nobody chose it for is impossible, since no chain records that.
- **Test.** `TestAnUpgradeLeavesOnlyTheNamedLogsOnTheFastRule`, in `test/e2e`.
- **Cost.** A log that cannot be swapped holds the confirmation up, until it is mended or named.
