# `Lock` calls in JSON that share a lease fail, for Node's `fetch` or in HTTP/1.0

Found by a tester of the fixes, an error where 0.1.0 answered. **Fixed.**

- **How it showed.** With no fault, 28 of 48 calls at the same moment from Node's `fetch` failed, and 10 of 32 in HTTP/1.0.
- **Cause.** [The fix for late unlocks](client-recipe-frees-lock.md). Calls with one lease make each other's puts void, and each asks its caller before it tries again. HTTP/1 has seven bytes for that, and then needs a `100 Continue`, which these callers do not take.
- **Fix.** A call whose put is void borrows the other's. Behind a holder it waits on that key, and enters again when its turn comes or the key goes. At the head it is granted the lock once it has seen the key put again there,
  since no such put is ever withdrawn. So it asks its caller at most five times, however many there are, unless the lease's key is deleted meanwhile.
- **Tests.** `TestLockCallsInHTTP10WithOneLeaseAreAllGranted` and `TestALockCallThatBorrowsAWithdrawnPutQueuesAgain`, in `configdb`.
- **Cost.** A call that has borrowed the put of one that is then given up goes to the end of the queue. Of many `Campaign` calls at once with one lease, some values may never be seen by a watcher.
