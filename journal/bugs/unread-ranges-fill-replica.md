# A `db-read` token's unread answers take a replica far beyond its quota

Found beside SEC12, a crash. **Fixed.**

- **How it showed.** A reader asks a replica with `--quota 64MiB` for all of its 32 MiB fifty times, and takes none of the answers. The replica passed
  1.5 GiB. And one transaction could read the same keys thousands of times, for an answer of any size. 80,000 unread answers of 15 KiB took 1.7 GiB, and many reads of many keys at once, or requests that were never finished, as much.
- **Cause.** gRPC encodes a whole answer at once, and keeps it until the caller has read it. So does the JSON gateway. A replica had no budget for answers.
- **Fix.** An answer of over 16 KiB takes room, shared out by principal, from before it is encoded until it has been sent or its connection ends. Without room a call
  fails with `Unavailable`, and a stream waits for ten seconds first. The case above now takes 300 MiB. A transaction's ranges stop at 128 MiB more than the whole database.
  Each call counts 32 KiB and its request until its last frame is written, and when all come to a quarter of the quota, the connections that hold most are closed, as on a node.
  Reads of more than 512 keys take turns to build their answers.
- **Tests.** `TestAnswersThatAReaderNeverTakesDoNotFillAReplicasMemory` and `TestGatewayAnswersThatAReaderNeverTakesDoNotFillAReplicasMemory`, in `test/e2e`;
  `TestUnreadAnswersHaveAShareOfTheMemoryAndGiveItBack` and `TestATransactionCannotReadTheDatabaseThousandsOfTimes`, in `configdb`.
  For the second part, `TestManySmallAnswersThat...`, `TestRequestsThatAReaderNeverFinishes...` and `TestManyReadsOfManyKeysAtOnce...`, in `test/e2e`.
- **Attack.** gRPC never frees an answer whose call is cancelled just as it is queued, so such calls used up the room for as long as their connection lasted.
  The garbage collector now gives it back: `TestCancelledCallsKeepNoRoomWhileTheirConnectionLasts`.
  That test then failed now and then. gRPC recycles its buffer objects while an idle connection still points to the last that it read, so an answer dropped in such a one was never collected.
  An answer now has a buffer object of its own: `TestADroppedAnswerKeepsNoRoomWhilePointersToFreedBuffersLast`.
- **Attack.** A tester found that healthy watchers were closed after ten million events. Their window updates and pings counted for good as unfinished requests, and a node had the same sum.
  Each response now pays for its acknowledgement, and each ping's answer for the ping: `TestAWatcherThatReadsItsResponsesHoldsNothing` and `TestPingsThatHaveBeenAnsweredHoldNothing`.
- **Attack.** A tester found that four calls of each connection were not counted: 16,000 such connections took a replica from 245 MiB to 1.9 GiB. Now every call counts, and a connection without any counts as one:
  `TestConnectionsWithFewCallsOrNoneCountTowardsTheLimit`. That case now peaks at 665 MiB, and at 830 MiB with one call each, since the count is only an estimate.
- **Cost.** A principal's large reads fail while it has a sixteenth of the quota on its way, or 64 MiB if that is more. Without `--certs` all callers are one principal.
  A replica keeps at most 65,536 connections at the default quota, and 8,192 at 1 GiB or less.
  A write may be made and its large answer refused. Long reads wait for each other, whoever makes them. Each message is sized twice or more and each frame is followed; that was not measured.
