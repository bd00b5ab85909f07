# Revisions are reused after a loss that takes the import, and a request for progress gets no answer

DB16, a wrong answer and a broken promise. **Fixed.**

- **How it showed.** (a) After an accepted loss that took the import, a write got revision 2,502 although 5,001 had been given out, and a watcher that
  resumed heard nothing. (b) A request for progress was never answered if a quiet watch started beyond the replica's revision.
- **Cause.** (a) The jump counted from the import only while the state had one. (b) Nothing polled the stream again, since no write touched its keys.
- **Fix.** (a) The jump counts from the correction's time in microseconds, if that is higher. Only a correction that is marked `Dated` does, as all
  new ones are, so a log with an older one replays as it did. (b) The stream polls again while such a request is owed.
- **Attack.** If the import's own revision was beyond the microseconds of today, and the import was left out, the revision still went back. No etcd gets that far, but a config database does after a correction, by years if its log has lost its end.
  To refuse such an import would leave no way to move that database with its revisions.
- **Second fix.** Only the import said what its revision was, so the replicas ask. If the database was empty before the entries left out, they wait for [`db bump-revision`](../verdicts.md#the-revision-of-a-lost-import).
- **Tests.** `TestNoRevisionIsReusedAfterALossThatTakesTheImport` and `TestARequestForProgressIsAnsweredOnceTheReplicaReachesTheWatch`, in `configdb`.
  `TestTheRevisionDoesNotGoBackWhenAnImportFromBeyondTheMicrosecondsIsLeftOut` is that of the second fix.
- **Cost.** A correction has a new field, and revisions after one are about 10^15, or [more after a restore](two-restores-one-position.md). Replicas of the old and the new version diverge at a new
  correction, so upgrade them all first.
