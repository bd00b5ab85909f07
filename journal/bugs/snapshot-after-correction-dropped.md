# No snapshot follows a correction if the second replica starts late

Found by a test, a broken promise. **Fixed.**

- **How it showed.** On a busy machine, `TestADatabaseCrossesAGapAfterARestoreHasBeenRehearsed` waited in vain for the snapshot that follows a gap. Until a later snapshot, every new replica had to replay across the gap.
- **Cause.** The first replica claimed the snapshot just before the second started. A replica does not report on a claim from before its start, so nobody confirmed it. An unconfirmed snapshot was never tried again, so that a lone replica would not fill an idle log with claims.
- **Fix.** The replica claims again once another has agreed with it at a later check.
- **Second fix.** The first covered only the urgent snapshot after a correction. The same test later failed on an ordinary one, when the second replica started over 50 ms after the first. Every unconfirmed snapshot is now claimed again.
- **Tests.** `TestTheSnapshotAfterACorrectionIsTakenOnceASecondReplicaComes` and `TestASnapshotThatWasDueIsTakenOnceASecondReplicaComes`, in `replica`.
