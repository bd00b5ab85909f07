# A restore undoes a trim that was acknowledged

LIM7, a wrong answer. **Fixed.**

- **How it showed.** The trim point went from 3 back to 0, and readers got entries that they had been told were trimmed.
- **Cause.** The nodes' manifests took up a trim point only every 10 s.
- **Fix.** A trim is answered once two manifests have it. If two nodes cannot save theirs, the trim still takes effect and frees space, but the answer is `UNKNOWN`, and the clients ask again.
  At first that waited a fixed second, which failed for ever when all disks were slow. It now grows: `TestACursorIsSetThoughEveryManifestIsSlowToSave`.
- **Tests.** `TestARestoreKeepsATrimThatWasAcknowledged`, in `test/e2e`. `TestASharedSegmentIsNotDeletedWhileOnlyOneNodeKnowsOfItsTrim`, in `test/sim`, now requires that its trim is not acknowledged.
- **Attack.** Traced with full disks and with nodes down: the trim takes effect and frees space before it waits. The same fixed second was found in [two more places](slow-manifests.md).
- **Cost.** A trim costs each node two reads of the store and two fsyncs, and waits for the faster two nodes. Calls at one node share a round.
