# A database whose log has reached its quota cannot trim it

Found by models reviewing the code and testing the database, a stall. **Open.**

- **How it showed.** One key of 500 KB was put until the log had its quota of 32 MiB. From then on puts and deletes waited until their deadlines, no snapshot came, and the replicas called themselves healthy. Nothing was lost.
- **Cause.** A trim needs two snapshots, and each needs a claim and reports in the log, which refuses them like any append.
- **Way on.** Raise the quota until the replicas have trimmed. A replica logs that advice once its check or claim has waited for ten seconds.
- **Left to try.** Three ways were weighed, and none was built.
  Room beyond the quota for a few small appends needs a new field in every transport, and breaks the promise that a log at its quota takes none.
  Replicas could confirm a snapshot through cursors, but the log stands at one position and a trim needs two snapshots.
  The likeliest is to snapshot early and hold commands back short of the quota. For that a tail check must say how much room is left, since a replica may not list the quota of a prefix.
- **Tests.** `TestADatabaseAtItsLogsQuotaCanStillTakeASnapshot`, in `replica`, is marked as expected to fail. `TestADatabaseTrimsOnceItsLogsQuotaIsLifted` shows the way on.
