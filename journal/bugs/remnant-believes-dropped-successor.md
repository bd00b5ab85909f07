# After a restore, `accept-loss` keeps an entry that may never have been in the log

Found by the simulator, a wrong answer. **Fixed.**

- **How it showed.** In seed 41000005482 the store and a machine were lost, and no copy of a segment had its first batch. `accept-loss` kept that segment's last batch, which had never committed. This was first taken for the auditor's mistake.
- **Cause.** Only the begin of a successor said that the batch was in the log, and nothing showed that the begin had committed. Another seal may have ended the segment sooner, and given those positions to other entries, on the machines that are gone.
  A rebuild does not believe such a begin, but made an exception for a predecessor without a description, of which nothing was shown. That stopped being true when `accept-loss` began to keep remnants.
- **Fix.** Such a remnant becomes the last segment, and is kept only as far as it is known to have committed. If that is no entry, none of it is kept. The rest goes to the operator's file, even if no manifest names the segment.
- **Tests.** `TestARemnantDoesNotEndWhereADroppedSuccessorSays`, in `test/sim`. It shows the entry being kept, and does not stage the other seal.
- **Cost.** If the begin had committed after all, that segment's last entries are in the file and not in the log, as they already were for a segment with a description.
