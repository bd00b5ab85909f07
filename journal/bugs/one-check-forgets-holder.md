# A replica that has seen one check since its snapshot gives up what an absent one holds

Found in a review, a loss. **Fixed.**

- **How it showed.** A named replica was away while the others took a snapshot. It returned and applied commands, which the log then lost with its reports.
  A replica that started from the snapshot gave those commands up without waiting for it.
- **Cause.** The store's list of names, from [an earlier fix](lone-holder-taken-back.md), was passed over after a single check, as if every replica had reported on that.
- **Fix.** The list counts until the replica has seen 64 checks, which is how long it remembers a name that it has heard itself.
- **Test.** `TestAReplicaThatHasSeenACheckSinceItsSnapshotStillWaits` in `replica`.
- **Cost.** For that long after its start, a replica at a gap may wait for one that was retired about the time of the last snapshot, until the operator vouches for a replica.
- **Since.** The list is gone, because [every correction waits for a vouch](lone-holder-taken-back.md).
