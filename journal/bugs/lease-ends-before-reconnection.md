# After a network outage a lease ends before its holder's replica has connected again

Found by a tester of the clients, a broken promise. **Fixed.**

- **How it showed.** All packets to the nodes were dropped for 9 or 20 s. Afterwards one replica in five answered only after 5 s, and holders that used only such a replica lost their leases: 7 of 36.
- **Cause.** The grace of two seconds ran from when the first replica was back. Another could still be in an attempt to connect that had begun during the outage, and that lasts up to 10 s.
- **Fix.** After an outage that was longer than `--log-timeout`, the grace is 11 s longer.
- **Tests.** `TestALeaseOutlastsItsReplicasReconnectionAfterAnOutage`, in `configdb`.
- **Cost.** After such an outage, the leases of holders that have died last 11 s longer.
