# Whoever may append to a database's log can stop its replicas

Found by a model reviewing the code, a crash. **Partly fixed.** It stays until `switchyard db` has run at cluster version 3, and for other programs' databases.

- **How it showed.** An entry with the replicas' magic and an unknown kind stops each of them, and again at every start, until `db skip`.
- **Cause.** A replica must stop at what a later release may have written, or it would diverge. An entry does not say who appended it, so a replica reads the same bytes in both cases.
- **Fix.** The nodes do know. A log's policy can now admit only its admins' appends. `switchyard db` sets that before it starts its replica, and looks again every 10 s.
- **What is left.** An entry that lands before that still stops the replicas. Package `replica` does not set the policy, since [any client may propose commands](../../docs/replica.md#other-languages) to its databases.
  Nor does `configdb.Start`, whose replicas may have no `admin`. There was no attempt at those: a grant to propose commands is also one to propose a command that no replica can apply.
- **Tests.** `TestNoAppendEndsADatabase`, in `test/e2e`. `TestATokenThatMayOnlyAppendStopsNoReplica` there appends before the first start, and is marked as expected to fail.
- **Cost.** The policy has a new field. `db skip`, `db vouch` and the other commands that append to the log need `admin` on it.
