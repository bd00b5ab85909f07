# A node that restarts early in a restore without one machine needs `node vouch`

Found by a tester, an outage. **Open.**

- **How it shows.** Five nodes are restored without one, and another restarts in the first seconds. Every log stays read-only until the missing machine returns or `node vouch` is run. `status` names that command, and nothing is lost by it.
- **Cause.** Read from the code, and not proven. With a machine absent, a disk counts as intact only if witnesses prove its last incarnation (`vouch.State.Intact`). An incarnation has none while the restored store has under four members.
- **Not tried.** There was no time to test a change to what proves a disk, and a wrong one could lose entries.
- **Tests.** `TestARestoreWithoutOneOfFiveMachinesGoesOnThoughAnotherRestarts`, in `test/sim`, which is marked.
