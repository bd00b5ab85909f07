# With two machines of three missing, a restore's question about its backup comes and goes

Found by the simulator, an outage. **Open.**

- **How it shows.** In seed 101914 the metadata store is lost, one node stays down, and another has an older disk. The log's reason for waiting changes about
  every 25 ms, between "read-only" and "the restore has been given two histories". The simulated operator does not answer that question, and `accept-loss` is refused for it. No check of safety fails.
- **Not traced.** It may be the simulated operator that is wrong. The seed had shown [an earlier bug](own-inputs-called-detached.md), and no check ran it again until the failed seeds were pinned.
- **Test.** `TestEverySeedThatHasFailed/101914`, in `test/sim`. The seed fails in the same way in 0.2.1.
