# `db import` and `db fork` write into another program's log

Found by a model reviewing the code, damage by a mistyped name. **Fixed.**

- **How it showed.** Given a log of orders, or that of another state machine, `db fork` appended its commands and succeeded. `db import` and `db` started a replica there.
- **Cause.** A replica passes over entries that are not its own, so such a log looked like an empty database.
- **Fix.** Each report names its state machine's Go type. The three commands refuse a log that has entries but none from a replica, or reports but none from a config database. One such report anywhere will do, so a stranger's cannot keep a database from starting.
- **Attack.** A model testing the fix found that `db` hung at its start if one of the last 256 entries was unreadable, though a snapshot covered it. It now reads backwards, up to the first entry of a replica, and then looks for a first report for only two seconds: `TestALogsOwnerIsCheckedWithoutItsOlderSegments`.
- **Tests.** `TestTheDatabaseWritesNothingIntoAnotherProgramsLog` and `TestNoReplicaOfTheDatabaseStartsInAnotherStateMachinesLog`, in `test/e2e`. `TestALogBelongsToTheTypeOfMachineThatHasReportedThere`, in `replica`.
- **Cost.** Each reads the log up to its first report, and all of a log that it refuses. Nothing gives away an empty log, or a machine of 0.2.0 with the same version of digest. A log with a gap, or whose start cannot be read, gets the benefit of the doubt.
