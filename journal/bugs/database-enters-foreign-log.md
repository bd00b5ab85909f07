# `db import` and `db fork` write into another program's log

Found by a model reviewing the code, damage by a mistyped name. **Partly fixed.** `db` still starts in another state machine's log. An attempt to refuse that was undone.

- **How it showed.** Given a log of orders, or that of another state machine, `db fork` appended its commands and succeeded. `db import` and `db` started a replica there.
- **Cause.** A replica passes over entries that are not its own, so such a log looked like an empty database.
- **Fix.** The three commands refuse a log that has entries but none from a replica. `db import` and `db fork` also refuse one whose last reports all have another version of digest. `db` does not, or a stranger's reports could keep a database from starting.
- **Attack.** A model testing the fix found that `db` hung at its start if one of the last 256 entries was unreadable, though a snapshot covered it. It now reads backwards, up to the first entry of a replica: `TestALogsOwnerIsCheckedWithoutItsOlderSegments`.
- **Tests.** `TestTheDatabaseWritesNothingIntoAnotherProgramsLog`, in `test/e2e`. `TestNoReplicaOfTheDatabaseStartsInAnotherStateMachinesLog` is marked as expected to fail.
- **Cost.** Each reads up to 256 entries first, and all of a log that it refuses. Nothing gives away an empty log, or another machine with the same version of digest. A log with a gap gets the benefit of the doubt.
