# A trim that was withdrawn at the wrong moment refused cursors at entries that stayed

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** `SetCursor` answered `TRIMMED` for a position that could still be read, and went on doing so until a later trim passed it. Its `value` was not the first readable position.
- **Cause.** A trim raises the log's floor and then its trim point. `trim --cancel`, or a wider policy, could come between the two. On a busy chain the floor could also rise just after the withdrawal. A floor never falls.
- **Fix.** A withdrawal is now a compare-and-swap on the floor too. What the floor has passed is too late to withdraw, and is trimmed in the same transaction, so `--cancel` prints that trim point.
  It also leaves a mark, which stops any raise that was planned before it. To lower the floor would keep more entries, but the node that raised it may be paused, and would then trim past a new cursor.
- **Tests.** `TestAWithdrawalLeavesNoFloorAboveTheTrimPoint` and `TestAFloorDoesNotRiseAfterAWithdrawal`, in `internal/meta/metastore`.
- **Cost.** One more key for a log that has had a withdrawal, and one more read when a raise is tried again. A floor that 0.1.0 has left too high stays so until the next trim.
