# One damaged object in an archive stops every restored log that shares it

Found by a tester of the tools, an outage. **Fixed.**

- **How it showed.** A bit flipped in the first block of one log's archived segment. After a restore another log, all of it intact, was read-only because the archive "has not answered".
- **Cause.** A failure to read any one segment's description counted as a failure to list the archive.
- **Fix.** An object that fails its checksum, or is gone, is an answer. An archived segment is sealed, so it is no log's last, and only its own log waits for it. A timeout still leaves the archive unanswered.
- **Tests.** `TestADamagedObjectInTheArchiveStopsNoOtherLog`, in `internal/recovery`.
- **Attack.** A tester found that the object was then ignored. With no backup that had the segment, `accept-loss` gave up all 41 of its entries, of which 37 were intact.
  Fixed: a later batch says whose the object is, the stand-in keeps it as its `Remnant`, `status` names it, and `accept-loss` keeps what is intact. So it does with copies on the nodes that have all lost the first batch.
  `TestADamagedFirstBlockInTheArchiveCostsOnlyItselfAfterARestore`, in `test/e2e`, and `TestASegmentThatHasLostItsDescriptionKeepsTheRest`, in `test/sim`.
- **Cost.** Each node reads such an object once in a restore. An optional field in a recovering chain.
