# A batch that failed or was stopped is later said to have landed

Found from a tester's lead, a wrong answer. **Fixed.**

- **How it showed.** A named writer's batch failed its condition, or was stopped behind one that had. The writer went on until that answer was forgotten. A replay of the batch then got `ALREADY_LANDED`,
  and the Go and Python writers went on behind it. Even a batch without conditions could be told so, if the log had a fence. Only the command line asked further.
- **Cause.** Every used token whose answer was forgotten got that code.
- **Fix.** The table already knew each writer's last failed condition. If that is not before the batch's pipeline started, the answer is `EXPIRED`, which says to read the log.
- **Tests.** `TestABatchThatMayHaveFailedIsNeverSaidToHaveLanded` in `internal/log/dedup`. That package's model and the simulator's writers no longer allow the old answer.
- **The simulator's check.** Seed 62 then failed. Its table keeps two answers, a gateway sent three batches again across a swap, and the first had failed its condition. `EXPIRED` was right, where it had been told `ALREADY_LANDED`, but the check expected that only of the writer's own retries.
- **Cost.** Such a writer's replay stops at its first forgotten answer, even if that batch did land. No format changes.
- **Not a bug.** A stopped batch that is sent again after a later pipeline has used its number may get `TOKEN_REUSED`. That is true, and also says that it is not in the log.
