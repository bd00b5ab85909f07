# After a loss or a skip, later writes take revisions that were given out

Found by a tester of the clients, a wrong answer. **Fixed.**

- **How it showed.** A caller read a key at revision 3, and the key was then changed at 4. After `db skip` of an earlier put the new value had revision 3, and the caller's stale compare-and-swap succeeded.
  It was the same behind a gap, and for writes that had been queued during the outage.
- **Cause.** The revision [jumps](revisions-reused.md) at the correction. The commands between what is left out and the correction are replayed before that, and keep the small revisions that they take.
- **Fix.** Package `replica` marks those batches. At the correction, the database moves the revisions of the keys that they wrote beyond the jump, in the same order.
  To jump earlier would have failed every replayed compare-and-swap, even behind a gap that had held no writes.
- **Attack.** A tester of the fixes found that two skips, both of entries before the first correction, doubled the revision. It was then decades ahead of the clock, so the next correction used revisions again, and the 14th overflowed.
  The keys had all moved by one distance, and those behind the first jump moved by the size of that jump once more. They now get consecutive revisions.
- **Tests.** `TestNoWriteBehindASkippedOneTakesARevisionThatWasGivenOut` and `TestKeysThatMoveTwiceLeaveRoomForTheNextCorrection`, in `configdb`.
- **Cost.** Such a correction goes through all keys once, and a compare-and-swap on a moved key fails until its caller reads it again. The jump grows by up to two revisions for each moved key,
  so a second correction clears it only if it comes a microsecond later for each of those, or an entry later for each hundred.
