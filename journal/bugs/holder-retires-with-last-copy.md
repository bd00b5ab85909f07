# A node retires while its ring has the last copy of entries that a restore keeps

Found by the simulator, a loss. **Fixed.**

- **How it showed.** In seed 440000012981, with `-restores 1`, a restore lacked all three replicas of a segment, and the holder was retiring. `accept-loss` said that positions 0 to 12 would stay.
  The holder was marked as retired 160 ms later, before they had been copied from its ring. Nothing reads from a retired node, and its operator may wipe it.
- **Cause.** No node retires while a log is recovering, but an accepted loss ends that before the copying. A retirement then looked only at the replicas of a sealed segment, and not at its holder or its remnant.
  A sealed segment that [a restore completes from its holder](ring-forgets-given-up-entries.md) was lost in the same way.
- **Fix.** One function, `lastResorts`, lists those copies. A ring keeps them and a retirement waits for them, until the segment is whole.
- **Cost.** In a log that has been restored or has accepted a loss, a holder's retirement waits for each of its segments that is not whole, even if the replicas have every batch.
- **Tests.** `TestAHolderRetiresOnlyOnceALossHasKeptWhatItHas` and `TestARestoreCompletesASealedSegmentFromAHolderThatIsRetiring`, in `test/sim`.
