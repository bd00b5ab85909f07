# A database whose log has reached its quota cannot trim it

Found by models reviewing the code and testing the database, a stall. **Open.**

- **How it showed.** One key of 500 KB was put until the log had its quota of 32 MiB. From then on puts and deletes waited until their deadlines, no snapshot came, and the replicas called themselves healthy. Nothing was lost.
- **Cause.** A trim needs two snapshots, and each needs a claim and reports in the log, which refuses them like any append.
- **Way on.** Raise the quota until the replicas have trimmed. A replica logs that advice once its check or claim has waited for ten seconds.
- **Left to try.** Room beyond the quota for a few small appends of the log's admin. That needs a new field in every transport, and no attempt was made.
- **Tests.** `TestADatabaseAtItsLogsQuotaCanStillTakeASnapshot`, in `replica`, is marked as expected to fail. `TestADatabaseTrimsOnceItsLogsQuotaIsLifted` shows the way on.
