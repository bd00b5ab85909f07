# A restore that loses a machine while it copies the last batches leaves the log stuck

CORE3, a wrong answer and a hang. **Fixed.**

- **How it showed.** Simulator seed 20000012452 with `-restores 1`: every handover failed to read the last batch. In another run a later round showed readers batches that had never committed.
- **Cause.** The rebuild copied an uncommitted tail to a majority with `Fill`, whose writes record the whole length as committed.
- **Fix.** It uses `loglet.FillUncommitted`, which records only the commit point that is known. The simulator had allowed a rebuild to show whatever one had set out to copy, and no longer does.
- **Tests.** `TestALogGoesOnThoughOneMachineIsLostWhileARestoreCopiesItsLastBatches`, in `test/sim`.
- **Cost.** None.
