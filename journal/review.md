# A review by someone who wrote none of it

The parts that the model and `verify` reach least were read line by line, looking for an order of events that loses,
repeats or hides an entry, or waits for ever: the keeper, the metadata store's mirror, vouching, members, a node's start
and restore, the `archive`, `striped` and `etcd` loglets, the server's streams and the client's tokens.

Moves, garbage and the compare-and-swaps held up against late winners, stale mirrors and paused movers. Every bug was in
something that an operator does, or does twice. Each has a test that failed before its fix.

| What happened | Fix | Test |
|---|---|---|
| **An older disk was vouched for.** A witness kept a node's last 4 runs. Restarting the held-back node pushed out the run that proved the rollback, even by hearsay | A witness keeps as many runs as the disk does, 64 | `TestRestartsDoNotCrowdOutTheEvidence` |
| **Acknowledged appends were lost.** `accept-loss`, through a node that was only cut off, left its forfeit on a segment that went on working. The next failed seal used it | A sequencer closes a forfeited segment | `TestAnAcceptedLossDoesNotCoverLaterAppends` |
| **A deletion took two logs.** Its answer was lost, the name was used again, and the client retried | The tombstone keeps the request's ID, and hands it to the next log | `TestARetriedDeletionSparesTheNextLogOfThatName` |
| A `--store-lost` backup could be restored twice, which would reuse positions | Refused on a folder that has served another cluster since | `TestALogThatStillWorksIsRestoredWholeFromALostMajority` |
| An empty `segments` volume kept the disk's identity, so it could be vouched for | The identity is written there too | `TestAFolderThatHasLostItsSegmentsGetsANewIdentity` |
| After a restore, a node that the backup did not know deleted all its copies | A node sweeps only if this store knew it before | `TestCopiesThatNoChainNamesStayOnADiskThatTheStoreHasForgotten` |
| With a replica down and no spare, archiving never began | A fill that waits for a node blocks no other step | `TestASegmentIsArchivedThoughOneOfItsCopiesCannotBeFilled` |
| A move to `quorum` with a location was accepted, and could never arrive | Refused | `TestADestinationThatNoSegmentCanReachIsRefused` |

For the first, answering before absorbing the new runs is not enough, since they also arrive through a third node. Having
each run name its predecessor would close the gap for any number of restarts, at the price of a new format; 64 was judged
enough. Keeping more runs took the package's tests to 15 s, nearly all in rebuilding the record at each start. Taking it as
found brought them to 1.6 s.

## Left open

These come from reading, and none has a test.

- `accept-loss --yes` cuts whatever in its range the asked node cannot read in three tries, which may be more than the dry run
  showed. It now refuses on a node that others see past, and cuts an archived segment only if `--to` names it.
- A move whose half-made target is damaged in an archive, or gone from the `etcd` loglet after a restore, is retried and
  never placed anew. `status` says so, and cancelling the move clears it.
- Damage found in a segment that already waits for an absent node is mended only when some node next comes or goes.
- A segment can land on a retiring node just as it is marked retired. If that is its only copy, nothing moves it.
- A node that has not heard of a log's deletion still serves bounded reads of the old log, and the retry of a trim or of a
  cursor's change can reach the next log of that name.

## Two tests that were changed

- `TestSmallFramesSurviveAFullSocket` now retries its keep-alive. It is as strict about the frames under test. Three faults
  were planted in the partial write: both versions fail two at the same point, and both hang on the third until cut short
  at 40 s. It no longer requires each keep-alive to arrive, which the mesh does not promise.
- The test of bad requests had become weaker: to let `TOKEN_REUSED` carry a value, it skipped the value of every row that
  expected zero. It now checks the value in every row, and expects the next sequence number there.
