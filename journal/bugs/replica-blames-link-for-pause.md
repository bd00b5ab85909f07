# A replica that was paused drops out of its segment

SUITE3, a delay. **Fixed.**

- **How it showed.** `TestConformance` of `quorum` failed now and then with "batch 2 came, but batch 0 did not", and in three runs of six that were stopped for 1.1 s again and again. In a cluster it cost a handover.
- **Cause.** A batch that overtakes another waits for it for a second. That was one timer, which fired when the process woke, before it had read the earlier batch from its socket.
- **Fix.** The second is counted in ten steps, so a pause of any length is one of them.
- **Tests.** `TestAReplicaDoesNotBlameItsOwnPauseOnTheLink`, in `internal/loglets/quorum`.
- **Cost.** None.
