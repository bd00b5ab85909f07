# After an import from beyond the clock, a revision is reused or a key's revision falls

Found by a tester, a wrong answer. **Fixed.**

Both cases need an import whose revision is above the time in microseconds, such as that of a config database whose log has lost its end.

- **How it showed.** (a) A skip moved 5,000 keys. A second skip, a few entries later, went on from a revision that had been given out.
  (b) After `db bump-revision`, a leader's key had half the revision that its holder had been told, and `Resign` succeeded without deleting it.
- **Cause.** (a) Moved keys take revisions beyond the jump. The clock carries the next jump past those, but an import's revision stands still. (b) The bump moved only the database's revision.
- **Fix.** (a) From version 4, each correction adds 2^32 to the import's revision. A database at version 3 must compute what `110b5a70` does, so there the second correction waits for `db bump-revision`, which upgrades it and adds that room.
  (b) The bump moves every key, and counts as a correction. A late copy of it does nothing.
- **Tests.** `TestNoRevisionIsReusedAfterTwoSkipsBeyondTheMicroseconds`, `TestAtVersion3TheSecondSkipBeyondTheMicrosecondsWaitsForABump` and `TestKeysBehindAnImportThatIsLeftOutMoveBeyondItsRevision`, in `configdb`.
