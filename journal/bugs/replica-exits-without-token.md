# Replicas exit when a restore voids their access token, with writes that only they held

DB3, a loss. **Fixed.**

- **How it showed.** On a secure cluster that was restored with no backup, or from one older than the replicas' token, each replica exited at the
  first refusal. The writes that the log had lost went with them.
- **Cause.** A refused read ended the replica, and a refused look at the access tokens ended `switchyard db`.
- **Fix.** A replica that is refused keeps its state, answers nobody, logs why, and tries again each second. Meanwhile the database takes no access
  token, since it would miss a revocation.
- **Tests.** `TestADatabaseKeepsItsWritesThroughARestoreThatLacksItsToken` and `TestEndpoints`, in `test/e2e`.
- **Cost.** A replica whose token is revoked stays up and unhealthy, where it used to exit. At a gap the others
  [wait for it](lone-holder-taken-back.md) as for any named replica that is silent.
