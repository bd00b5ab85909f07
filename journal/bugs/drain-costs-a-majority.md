# A drain lets a node stop although that costs a majority, or the only intact copy

Found by a tester, an outage. **Fixed.**

A drain counted the nodes that answer, in the placements that the chain has now. That missed four cases. In each, `node drain` said that the node may be stopped.

| Case | What the stop would cost | Fix | Test |
|---|---|---|---|
| A copy is moving to a node that is then drained, and a holder that stays is drained too | Two of the segment's three copies, once the move has ended | A move's target counts like a placement, so the second drain is refused | `TestADrainCountsTheCopiesThatAMoveIsAboutToLeave` in `test/sim` |
| The other copies of a sealed segment are known to be damaged | Entries that cannot be read until the node returns | The drain waits until the segment is whole | `TestADrainWaitsWhileTheNodeMayHaveTheOnlyIntactCopy` in `test/sim` |
| The same, in a segment of five copies with one absent. A model found this by reading | The same | The drain asks the copies that stay what they hold, and waits while they lack a batch | `TestADrainBesideAnAbsentHolderWaitsOnlyIfTheOtherCopiesLackABatch` in `internal/control/repair` |
| Two of five voters are drained, and a third answers pings while its member does not work | The metadata store, or the `etcd` protocol | The voters that have just served a read, and are not drained, must be a majority | `TestASecondDrainCountsAVoterThatIsOutOfOrder` in `test/e2e` |

A segment of five copies with one absent is often not whole for that reason alone, and the chain cannot tell that from damage. To wait for every such segment would stop each second drain, so the copies are asked instead. That costs one request to each copy of those segments whenever the drain is polled.
