# A policy that trims all of a stalled log needs no `--yes`

Found by a model testing the core, a loss. **Fixed.**

- **How it showed.** Two of a log's three replicas were frozen. `log policy --retain-age 7s`, a slip for `7d`, succeeded without a question, and none of 1,000 entries was left.
- **Cause.** When its tail check timed out, the warning went by what its node knew of the tail, which was the start of the open segment.
- **Fix.** If the log does not answer, any limit that is lowered must be confirmed.
- **Tests.** `TestALogThatDoesNotAnswerGetsNoLowerLimitUnconfirmed`.
- **Cost.** Such a command needs `--yes` while the log is stalled, even if it would trim nothing.
