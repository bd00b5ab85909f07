# One flipped bit in an archive makes `accept-loss` destroy intact entries

Found by a tester, a loss. **Fixed.**

- **How it showed.** After one bit of an index had flipped, `accept-loss` gave up all 1,500 entries of the segment and had its intact parts deleted. One bit of an entry cost its whole block, 225 entries.
  So did one bit of the index in one location and one of an entry in the mirror, though every entry was intact somewhere.
- **Cause.** A location without a sound index was taken to hold nothing, and a block that failed its checksum was passed over whole. But each batch has its own checksum, and names its segment and offset.
- **Fix.** A read that no location can answer from a whole block searches the parts for intact batches (`archive/salvage.go`). It needs neither the index nor the lengths, and reads around bad sectors.
  So readers, the other nodes that `accept-loss` asks, and repair all see the same remains. An archive whose batches are all intact is written again with no operator and no mirror.
  `accept-loss` refuses while a location lists parts but does not send them or their index.
- **Tests.** `TestDamageCostsOnlyTheBatchesThatItTouches` and `TestPartsAreNotTakenForLostBecauseTheirIndexCannotBeHad`, in `internal/loglets/archive`.
  `TestAnAcceptedLossTakesOnlyTheDamagedEntriesOfAnArchive` and `TestAnArchiveWhoseBatchesAreAllIntactMendsItself`, in `internal/control/repair`.
  So is `TestNoCopyIsGivenUpForAnArchiveWhoseIndexDoesNotReadBack`: a move checks the index itself, now that a read needs none.
  `TestADamagedFirstBlockInTheArchiveCostsOnlyItselfAfterARestore` damaged an entry in order to lose the description in the same block, which is now read. So it damages the description too, and a second test has the old damage.
- **Attack.** A tester had the search serve [a made-up batch](batch-within-an-entry.md), and follow [another segment's](foreign-part-stops-accept-loss.md). Random damage to 24 logs cost no intact entry.
- **Cost.** A restore no longer notices damage that merely shares a block with a description: a read or the scrub does. The first such read at a node fetches the whole part, about 8 MiB, and without an index every part before it. What it finds is kept for ten minutes. No format changes.
  A batch is still lost whole, with all its entries, as on a disk.
