# With a few locks contended at once, no waiter on that replica is granted its lock again

DB1, a hang. **Fixed.**

- **How it showed.** With about five locks contended on one replica, and no fault, every `Lock` or `Campaign` that had to wait stayed waiting until
  the process restarted, while health said SERVING. Observers that left together did the same, and `Observe` takes only `db-read`.
- **Cause.** The services were etcd's recipes, run over one in-process client. All waiters shared its watch stream, whose two ends each send and
  receive on one goroutine, over channels with no room.
- **Fix.** The replica has its own Lock and Election services (`configdb/queue.go` and `recipes.go`), with etcd's keys. Each waiter reads the store's
  events directly, and shares nothing with another.
- **Tests.** `TestEveryWaiterGetsItsLockWhenTheHolderGoes`, `TestContendedLocksKeepBeingGranted` and `TestObserversThatLeaveTogetherStopNoLock`, in
  `configdb`. `TestRecordedHistoriesThroughFaults` now contends for eight locks through its faults.
- **Cost.** None.
