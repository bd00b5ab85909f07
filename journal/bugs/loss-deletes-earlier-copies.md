# An accepted loss lets a segment's earlier copies be deleted

Found by a tester, a loss. **Fixed.**

- **How it showed.** A segment was archived while one of its three nodes was down. The archive lost it, and the loss was accepted. The node returned with the only intact copy of 20 entries, and deleted it within ten seconds.
  An archive that a segment had just left did the same when its notice ran out. `metadata purge-archives` also counted what was given up, and waived the notice of its later purge.
- **Cause.** The loss recorded the placements that the chain named. The earlier ones were garbage already, and garbage does not say which segment it was.
- **Fix.** While any loss has records, the collector reads one batch of each copy before it deletes that. It sets the copy aside if the batch is of a segment with a record. `purge-archives` leaves out whatever has a record.
- **Limit.** A replaced copy that returns before the loss is accepted has [a fix of its own](replaced-copy-was-the-last.md). An archive's earlier copy is listed only once its notice has run out.
- **Tests.** `TestACopyThatWasReplacedBeforeTheLossIsSetAsideWhenItReturns` and `TestAnArchiveThatALostSegmentHadJustLeftKeepsIt` in `internal/control/repair`.
