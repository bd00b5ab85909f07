# After two `Lock` calls were given up at a cut-off replica, nobody can get the lock

Found by a tester of the clients, a hang. **Fixed.**

- **How it showed.** A caller gave up two calls at a replica that was cut off, then got the lock elsewhere and released it. When the cut mended its key was back, and stayed as long as its lease.
  One such call could also take its retry out of the queue, with a false "session is expired".
- **Cause.** [The fix of the lock with two holders](lock-two-holders.md) made a call's deletes conditional, but not its put. A late put on top of another call's key looked like a repeated `Lock` by the holder.
- **Fix.** A call takes a tail check and pings its caller, [as a delete does](client-recipe-frees-lock.md), and its put is void if the key has been put since. So a late put can only make a new key, which is then withdrawn.
- **Attack.** Two calls that both waited, at two replicas that were cut off in turn, still left their key. A withdrawal spared any key that had been put twice and had reached the head of the queue.
  Now it spares only one that was there when its call put it, and a waiter whose key another call has put since puts it again before it is granted the lock.
  As in etcd, a call that fails when its lease is at the head of the queue may have been granted the lock.
- **Tests.** `TestALateWithdrawalFreesTheLockUnlessItWasGranted`, `TestAHoldersSecondLockCallThatIsGivenUpFreesNothing`,
  `TestLockCallsThatLandAfterTheUnlockLeaveTheLockFree` and `TestALockCallThatLandsLateLeavesItsRetryInTheQueue`, in `configdb`.
- **Cost.** `Lock` and `Campaign` take a tail check and a round trip to their caller more.
