# A review by someone who wrote none of it

- **Question.** What does a reader find in the code that the checks reach least?
- **Answer.** Bugs in what an operator does, or does twice. Moves, garbage collection and the compare-and-swaps held.
- **Status.** What was left open has a section of its own.
- **Commits.** The first review is recorded in `e2a2124`, and the second in `42c425e`.

The parts that the model and `verify` reach least were read line by line, looking for an order of events that loses,
repeats or hides an entry, or waits for ever: the repairer, the metadata store's mirror, vouching, members, a node's start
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

## Closed later

The review left these open. Each now has a test that fails without its fix.

| What could happen | Fix | Test |
|---|---|---|
| **A retried trim, cursor or policy reached the next log of that name** | The clients first ask which log has the name, and every attempt says so | `TestARetriedChangeSparesTheNextLogOfThatName` |
| A read that was resumed went on in the next log of that name | The same, from the read's first response | `TestAResumedReadDoesNotGoOnInTheNextLogOfThatName` |
| A node that had not heard of a deletion served the old log | Every read begins with a tail check or, failing that, asks the store | `TestANodeThatHasNotHeardOfADeletionServesNothingOfTheOldLog` |
| **`accept-loss --yes` cut more than its dry run had shown** | It must name exactly what is lost, and the node refuses to cut from any earlier | `TestNoMoreIsGivenUpThanTheOperatorWasShown` |
| **A segment landed on a node just as it was marked retired** | Landing on a retiring node rewrites its record, so the mark's compare-and-swap fails | `TestANodeIsNotMarkedRetiredOnALookThatASegmentHasOvertaken` |
| A move whose half-made target was damaged or gone never ended | It is placed anew at the second such failure, and ever more rarely after that | `TestAMoveWhoseTargetIsDamagedIsPlacedAnew` |
| Damage in a segment that waited for an absent node was not mended | Its holder tells whoever fills the segment | `TestDamageIsMendedThoughTheSegmentWaitsForAnAbsentNode` |

Remembering requests' IDs, as deletions do, would not cover a first attempt that never arrived. Taking the identity from a tail check would
stop trims on a log whose disks are full. Forbidding segments on a retiring node would stop a cluster that has no spare.

**The price for reads:** a node that reaches neither a log's sequencer nor the metadata store begins no read of it, even of sealed segments.

## Left open

- An append that is retried across a deletion can land in the next log of that name, and a swap or a move can reach it. None of them loses an entry.
- Over HTTP, and from a client of one's own that sends no `log_id`, a request goes to whichever log has the name.
- A target that is gone from the `etcd` loglet takes the same path as a damaged archive, but only the archive is tested.

## Two tests that were changed

- `TestSmallFramesSurviveAFullSocket` now retries its keep-alive. It is as strict about the frames under test. Three faults
  were planted in the partial write: both versions fail two at the same point, and both hang on the third until cut short
  at 40 s. It no longer requires each keep-alive to arrive, which the mesh does not promise.
- The test of bad requests had become weaker: to let `TOKEN_REUSED` carry a value, it skipped the value of every row that
  expected zero. It now checks the value in every row, and expects the next sequence number there.

## A second review, of lines and the work on latency

Another reader took `internal/transport/direct`, the senders that start on demand at both ends, the disk's buffers, the windows, the rules
for slow machines, the chain's trie, the repairer's lanes and the log IDs. No order of events was found that loses, repeats or
reorders an entry, or that passes the gate. Three smaller faults were, each with a test that failed first.

| What happened | Fix | Test |
|---|---|---|
| A read that reached its `To` left before the status, which hangs up a line: 20 reads took 20 connections | It takes the status first | `TestBoundedReadsShareAConnection` |
| A stranger who had been refused could keep its connection, if gRPC cleared the socket's deadline just after the line set it | A timer hangs up | `TestAStrangerIsHungUpOnThoughTheDeadlineIsCleared` |
| A success without a response would have been taken for a tail of 0. No handler sends one | It is an error | `TestACallWithoutAResponseIsNoSuccess` |

Lines had also taken tests away from gRPC without changing a word of them. The client's tests now run once by each, and so do
those in which a token lapses under a call. The server's tests of streams, which spoke only gRPC, now speak both.

One limit was raised: a mirror that catches up with a change reads four keys, not three. The fourth is the head, which it now
reads first so as not to scan a long chain. The test fails at three, so the limit is still exact.

A close now races the seal after 1 ms, not 50, which could have hidden the seal's mistakes from the simulator. Ten planted bugs, nine
of them about seals, were run again, and all are still caught. `stripes-end-at-last-batch` took 252 seeds, where it had taken 45.

Left open, from reading:

- A line has TCP's keep-alive but no pings. A reader whose process is frozen keeps its connection and its read-ahead until its token lapses, if ever.
- A caller that has been let in makes the node allocate a message's whole length, up to 4.25 MiB, on its header alone.
- The nodes that the tests start have `GOGC=100`, so only `internal/process/heap`'s own test covers the heap's floor.
