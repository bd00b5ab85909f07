# Giving up one damaged batch destroys the intact rest of its segment

LIM8, a loss. **Fixed.**

- **How it showed.** One entry was damaged on every copy. After `accept-loss` the 20 intact ones behind it gave `LOST`, and were in no file.
- **Cause.** The search for what could be read stopped at the first bad batch, and a segment could only be cut short.
- **Fix.** Each protocol says which batches its copies still hold (`loglet.Held`). The command copies the segment to a new placement, with a *filler* in the place of each lost batch.
  A filler has that batch's offset, the hole's positions and the boundary after it. So the intact batches and the segment's end are unchanged, and repair and the archive need know nothing of it.
  A reader gets `LOST` at a filler. A sequencer's replay forgets its writers there, as at any gap, and takes the fence from what follows.
  An open segment first ends after its last intact batch, and is copied once the log has gone on. Only what cannot be proven final still goes to `given-up/`.
  A replica crosses the holes as it does any gaps, 8,192 to a correction.
- **Not chosen.** A list of holes in the chain: a lost stripe has one at every other batch. Splitting the segment: its successor's description names it, and its number. Filling the holes in place: a node that returns would bring entries back.
- **Tests.** In `internal/control/repair`: `TestTheIntactEntriesBehindALostBatchStayInTheLog`, `TestWhatIsIntactBehindALostBatchIsSaved` (two holes, a lost stripe, a damaged archive), `TestAnOpenSegmentKeepsWhatIsIntactBehindALostBatch`,
  `TestAFenceThatWasRaisedBehindALostBatchHolds`, `TestWhatWasGivenUpInsideASegmentDoesNotComeBack`, `TestRepairLeavesASegmentAloneWhileItIsCopiedWithFillers` and `TestACopyWithFillersThatItsNodeLeavesHalfDoneLosesNothing`.
  `TestASegmentWithAHoleOutlivesARestore`, in `test/sim`. `TestReplicasApplyWhatIsLeftBetweenTheHolesOfASegment`, in `replica`. `TestAcceptingTheLossOfOneBatchKeepsTheIntactEntriesBehindIt`, in `test/e2e`.
- **Attack.** Of the first fix, which saved the entries to a file: requests to a node that was up were lost during the command, which then took its intact batches for lost too. It now refuses: `TestNothingIsGivenUpWhileWhatLiesBehindALostBatchIsOnlyOutOfReach`.
  It also refuses if an archive answers and one object times out, which has no test.
- **Attack.** A tester found that a machine which returned in a restore brought its old copy into one group with the filled ones, so a position gave an entry at one node and `LOST` at another.
  Fixed: the copy's description counts its salvages, the manifests have the segment's count, and a restore takes only the copies that match (`salvage.go`).
  `TestWhatWasGivenUpDoesNotComeBackWithAMachineThatReturnsInARestore`, in `test/sim`, and `TestACopyWithFillersCountsOnlyIfItsLossWasAccepted`, in `internal/recovery`.
- **Cost.** The command reads the segment three times and writes it once, to the `quorum` protocol, and gives nothing up if that fails. Format: a fourth kind of batch, which an older version cannot read, a flag in the copy's first batch, whose description is replaced, and optional fields in segments, descriptions and manifests.
