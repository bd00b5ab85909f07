# A node that keeps failing to start uses up its memo

Found by a model testing the core, a stall. **Fixed.**

- **How it showed.** Of three nodes one died, and another's process restarted on a full copy-on-write disk. Space was freed 85 s later, and the log then waited for `node vouch`, though no machine had rebooted. Nothing was lost.
- **Cause.** [The memo](../memo.md) names the last 64 incarnations that kept it. The node began a new one each second, and so pushed out the one that the open segment named.
- **Fix.** Once that list is full, a new incarnation takes the place of the last, unless that one has acknowledged an append. To drop an incarnation is always safe, since the memo then only speaks for less.
- **Rejected.** To drop only an incarnation that had saved no count mends a full disk, but not a loop of crashes.
- **Elsewhere.** [A ring's label had the same limit](restarts-blank-the-ring.md).
- **Test.** `TestRestartsThatAcknowledgeNothingDoNotUseUpTheMemo`, in `internal/cluster/memo`. The cost is one load for each append.
