# `accept-loss` gives up a part of an archive that can still be read

Found by a tester of the tools and in a review, a loss. **Fixed.**

- **How it showed.** A block was damaged in an archive and its mirror, and a later part was intact only in the mirror, which one node could not see. At that node the command gave up both.
  In the review, a part for which the store answered with an error was given up likewise.
- **Cause.** The other nodes were asked only about the first lost batch. And any error but a timeout counted as damage.
- **Fix.** They are asked about both ends of every hole, and about the batches between: all of them, or an even sample of about a thousand.
  A block is lost only if it is missing, cut short, fails its checksum or gives a disk's read error. For any other error the command refuses, unless the whole location fails.
- **Tests.** `TestNoHoleIsGivenUpThatAnotherNodeCanRead`, in `internal/control/repair`, and `TestAPartThatTheStoreOnlyRefusesToSendIsNotTakenForLost`, in `internal/loglets/archive`.
- **Cost.** Each node makes up to about a thousand reads, for 8 s at most. An object that the store will never send must be removed before its loss can be accepted.
