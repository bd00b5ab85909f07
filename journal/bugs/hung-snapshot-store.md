# A replica runs out of memory while the snapshot store hangs

DB6, a crash. **Fixed.**

- **How it showed.** With a store that neither answered nor failed, each replica whose turn began kept every later write: 195 MiB of history, with a
  budget of 4. Nothing was logged.
- **Cause.** A capture pinned history until the store asked for its bytes, and no call to the store had a deadline.
- **Fix.** The capture gathers its versions at once, and unpins history. A look at the store, or a write that it takes nothing of, fails after two
  minutes, which the replica logs.
- **Tests.** `TestHistoryStaysWithinItsBudgetWhileTheStoreHangs`, in `configdb`. The two minutes have no test.
- **Cost.** None. A replica still holds the one captured state while it waits, and a system call on a hung mount cannot be interrupted.
