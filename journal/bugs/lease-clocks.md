# A lease ends sooner than TimeToLive said, never ends, or misses its grace

DB10, a wrong answer, a hang and a broken promise. **Fixed.**

- **How it showed.** (a) A replica that had restarted said 14 s of a lease that ended 4 s later. (b) While every tail check took half a second, a
  lease of 3 s still had its key after 30 s. (c) A lease that fell due in the last half second of an outage ended as soon as the log was back.
- **Cause.** (a) Each replica counted from when it learned of the term. (b) Every slow check began a new grace for all leases. (c) Only a check that
  began after the lease fell due was timed.
- **Fix.** (a) A lease keeps the log's time of its last renewal, and `TimeToLive` gives the lesser of the two counts. Expiry still goes by each
  replica's own clock. (b) A grace spares only the leases that fell due once its outage had begun, and slow rounds use it up. (c) The replica starts
  to time the log half a second before a lease falls due.
- **Tests.** `TestALeaseLastsAsLongAsTimeToLiveSays`, `TestALeaseEndsWhileEveryReplicaLagsByHalfASecond` and
  `TestALeaseThatFallsDueLateInAnOutageGetsItsGrace`, in `configdb`; `TestARestoredLeaseReportsWhatIsLeftOfItsTerm`, in `configdb/internal/mvcc`.
- **Cost.** The database's snapshots go from format 2 to 3. Format 2 is still read, and an older replica cannot read 3. A replica whose clock is ahead
  of the log's time reports that much less.
