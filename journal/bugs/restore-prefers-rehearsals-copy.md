# A restore prefers a rehearsal's archived copy of a segment to the live one

Found by a tester of the tools, a loss. **Fixed.**

- **How it showed.** A rehearsal moved a log to an archive that the live cluster uses for another. A real restore pointed the chain at that copy, and the rehearsal's `log delete` then destroyed 20 entries.
- **Cause.** Such a copy has the live description. Of two whole archived copies, the one that was listed first won.
- **Fix.** A copy whose owner is neither this cluster nor one that it was restored from is taken only if no other reaches as far. Between equals, the one that the backup names wins.
- **Tests.** `TestARehearsalsCopyOfASealedSegmentIsNotPreferredToTheLiveOne`, in `internal/recovery`, and `TestALogsPartOfAnArchiveIsForeignUnlessThisClusterOrAnAncestorOwnsIt`, in `internal/loglets/archive`.
- **Cost.** A restore reads one more small object for each archived segment.
