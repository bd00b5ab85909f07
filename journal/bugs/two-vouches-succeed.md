# Two vouches for different replicas both succeed

Found by a model testing the database, a wrong answer. **Fixed.**

- **How it showed.** Two runs of `db vouch` at the same moment each said that the others would take their replica's state. In about one race of ten the nearer replica won, and the further one's writes went.
- **Cause.** Each replica took any vouch with its name, and the command did not look for another.
- **Fix.** A vouch says how far its author had read the log, as a correction does. It is void, and the command fails, if one for another replica has landed since. A replica of 0.2.0 still takes a void one.
- **Second fix.** On starved cores the first test below failed: a vouch that began just after the other had landed succeeded too. It is now refused until the first replica waits again, or has been silent for five of the second's rounds.
- **Tests.** `TestOfTwoVouchesAtOnceOnlyTheOneThatCountsSucceeds` and `TestAVouchIsRefusedWhileAnotherReplicaIsGoingOn`, in `replica`.
- **Cost.** To take a vouch back, the operator must stop its replica before that has gone on. Only a vouch among the log's last 256 entries stands in another's way.
