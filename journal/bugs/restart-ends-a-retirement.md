# A restart retires a node that has the only intact copy of a segment

Found by a tester, a loss. **Fixed.**

- **How it showed.** A retirement [waited for the copy in the node's bin](retirement-drops-the-only-copy.md). The node was then down for five seconds. It retired meanwhile, and the machine was said to be safe to remove.
- **Cause.** A node counted as dead from the moment at which nobody heard it, so a crash or a reboot passed for the operator's decision to do without the copy.
- **Fix.** A node with stale garbage in its bin must have been down for `--repair-after`, or 30 s if that is less. A machine that is down for longer still retires without its copy, since dead machines must be able to retire.
- **Tests.** `TestARestartDoesNotRetireANodeWithTheOnlyIntactCopyInItsBin` in `internal/control/repair`.
