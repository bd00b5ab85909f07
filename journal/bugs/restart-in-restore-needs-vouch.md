# A node that restarts early in a restore without one machine needs `node vouch`

Found by a tester, an outage. **Partly fixed.**

- **How it showed.** Five nodes are restored without one, and another restarts in the first seconds. Every log stayed read-only until the missing machine returned or `node vouch` was run.
- **Cause.** With a machine absent, a disk counted as intact only if witnesses proved its last incarnation (`vouch.State.Intact`). An incarnation has none while the restored store has under four members.
- **Fix.** A log that has not resumed has acknowledged nothing since the restore. So a disk records its last incarnation before the restore, and the rebuild takes a proof of that one too. The next restore records another.
  The check of revoked tokens still needs the last incarnation, since a token may have been revoked in it.
- **Cost.** An optional field in the counter's file.
- **Tests.** `TestARestoreWithoutOneOfFiveMachinesGoesOnThoughAnotherRestarts`, in `test/sim`. `TestOnlyTheLastIncarnationBeforeARestoreProvesADiskForIt`, in `internal/cluster/vouch`.
- **Still open.** A model testing the fix found that a restore which is repeated needs the same vouch, since the last incarnation is then the first attempt's. There was no time.
  Try keeping the earlier one if no log went on in that attempt, which must be on the disk before any does. The marked test is `TestARestoreWithoutOneOfFiveMachinesGoesOnThoughItIsRepeated`.
