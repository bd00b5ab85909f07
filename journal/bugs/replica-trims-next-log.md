# A replica of a deleted log trims the next log of that name

Found by a tester of the clients, a loss. **Fixed.**

- **How it showed.** A replica was cut off while it wrote a snapshot. Its log was deleted and made again. When the cut mended, it trimmed the new log to its old snapshot's position, and set the cursor `snapshots` there.
- **Cause.** A trim or a cursor went to whichever log had the name when the call first got through. Only the replica's writers were kept to its own log.
- **Fix.** `Log.Only` gives a handle that is bound to a log's ID, and a replica uses that for everything.
- **Tests.** `TestAReplicaOfADeletedLogNeitherTrimsItsSuccessorNorGivesItACursor`, in `replica`.
- **Cost.** One more method in the Go client.
