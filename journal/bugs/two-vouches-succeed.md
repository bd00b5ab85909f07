# Two vouches for different replicas both succeed

Found by a model testing the database, a wrong answer. **Fixed.**

- **How it showed.** Two runs of `db vouch` at the same moment each said that the others would take their replica's state. In about one race of ten the nearer replica won, and the further one's writes went.
- **Cause.** Each replica took any vouch with its name, and the command did not look for another.
- **Fix.** A vouch says how far its author had read the log, as a correction does. It is void, and the command fails, if one for another replica has landed since. A replica of 0.2.0 still takes a void one.
- **Test.** `TestOfTwoVouchesAtOnceOnlyTheOneThatCountsSucceeds`, in `replica`.
- **Cost.** A vouch that closely follows one for another replica takes three seconds, to see whether its own still waits.
