# A lock has two holders after a cut mends

DB5, a wrong answer. **Fixed.**

- **How it showed.** A caller waited at a replica that was cut off, gave up, and got the lock elsewhere with the same lease. When the cut mended, its
  key was deleted, and a second caller was granted the lock. A call that was given up early could also leave its key, which blocked the lock.
- **Cause.** etcd's recipe deletes the key of a failed call unconditionally, and a replica's writer sends what it has queued until it lands. An
  `Unlock` or `Resign` that had been given up could land as late.
- **Fix.** Every `Lock` and `Campaign` puts its key. A failed call deletes it only if nobody has put it since, and, if an earlier call had put it too,
  only if it was not yet first at its own put. A put that lands after its call has ended is withdrawn in the same way. `Unlock` and `Resign` read the key, and delete
  only what they read.
- **Tests.** `TestALockHasOneHolderAfterACutMends`, `TestALockCallThatLandsLateNeitherFreesNorBlocksALock` and
  `TestAnUnlockThatIsGivenUpSparesTheNextLock`, in `configdb`. The recorder now gives calls up, and retries them at other replicas with the same
  lease.
- **Attack.** Late puts and withdrawals were traced against a later call with the same lease, and free no lock. The recipes that run in the client still did.
  So did an `Unlock` or `Resign` that was held up before it reached the replica, which a tester of the clients found. They now [ping their caller](client-recipe-frees-lock.md).
- **Cost.** A repeated `Lock` or `Campaign` takes a revision. `Unlock` and `Resign` take a tail check more. Go's `concurrency` package runs etcd's
  recipe in the client, which has [a page of its own](client-recipe-frees-lock.md).
