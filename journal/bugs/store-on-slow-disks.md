# While every disk is slow, the metadata store answers nothing, and no handover ends

Found by the suite, a hang. **Fixed.**

- **How it showed.** `TestALogFailsOverWhileEveryDiskIsSlow` failed in a full run, and then in 2 of 6 runs. With every fsync at 800 ms and all nodes up, no read of the store was answered for 45 s.
- **Cause.** The store's timeouts were fixed. A member answers Raft's messages only between its fsyncs, so a read outlasted the client's second. A follower stood for election after 400 ms,
  and again before the votes could have been synced. Which of the two kept the store down was not traced.
- **Fix.** `etcd.Slowdown` gives both embedded clusters and their clients the factor that [the other timeouts](all-disks-slow.md) follow. It lengthens reads, writes, the wait for a leader that
  can be reached, the pause between campaigns, and Raft's ticks.
- **Tests.** That test, unchanged: 18 of 18 runs passed, at a load of over 100. `TestRaftsClockSlowsWithTheDisks`, in `internal/meta/embedded`.
- **Attack.** With syncs of 0.8 and 5 s, and the leader killed or hung, the store kept answering. At 0.8 s a swap took 23 to 57 s.
- **Cost.** While most disks are slow, a store without a majority is reported later, in the same proportion. A dead leader is still found by a ping, which needs no disk.
