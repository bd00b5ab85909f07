# A restore undoes an accepted loss before a missing segment

Found by the simulator, an outage and a wrong answer. **Fixed.**

- **How it showed.** In seed 440000031399, with `-restores 1`, one of three machines stays away from a restore, and another has damaged and older files. The last segment has lost its first batch, and the one before it three batches that hold no entry.
  The operator accepted both losses, and every handover then failed with "cannot read segment 1".
- **It was more than a stall.** A cut that gave up entries was undone too, if they could be read again while the log was still recovering. Their positions then held the old entries again. A cut gives no position out anew, so none held two.
- **Cause.** `walk.standIn` ended the segment before a stand-in at its highest known commit point in every round of the rebuild, and did not look for a cut.
- **Fix.** It first took the cut, and the stand-in's start, from the chain in the store. The cut was still undone if the missing segment was found, so [such a cut is now refused](found-segment-undoes-cut.md).
- **Tests.** `TestACutBeforeAMissingStretchStays` and `TestACutOfBatchesWithoutEntriesBeforeAMissingStretchStays`, in `internal/recovery`, and the pinned seed. Each fails without the fix.
