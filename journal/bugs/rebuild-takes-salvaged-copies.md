# A rebuild took the copies of an accepted loss, which were then deleted

Found by the suite, a loss. **Fixed.**

- **How it showed.** `TestADamagedFirstBlockInTheArchiveCostsOnlyItselfAfterARestore` failed once in a full run. After `accept-loss` the log went on, and a second later no node had the entries that it had kept.
- **Cause.** Traced from the nodes' logs and the code. While one node [copied what was left](loss-drops-intact-entries.md), another took its first inventory, found those copies, and put them into the chain under a placement of its own.
  The first node's placement had then left the chain, so it was deleted, and the copies with it.
- **Fix.** A rebuild leaves out the copies that an accepted loss has written during the same restore. The chain says whether they count.
- **Tests.** `TestACopyThatAnAcceptedLossWritesDuringARestoreIsNoEvidenceForIt`, in `internal/recovery`.
- **Attack.** Only read. It holds for a stale chain and for a copier that dies. But only its first batch marks such a copy, and later ones could land without that.
  The first is now written alone: `TestACopyWithFillersNeverLacksItsFirstBatch`, in `test/sim`. [Two](unfinished-copy-describes-segment.md) [more](kept-remnant-lost-again.md) bugs were nearby.
- **Cost.** One more round trip for each copy.
