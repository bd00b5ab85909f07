# Java's reader, and two examples, take another history's tail for their own

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** A log was deleted and made again, or restored from older disks. The `Store` of the Java README then gave old values with no error, until the new tail passed its position. By reading, `examples/bank` paid from such balances.
- **Cause.** Each compared its position with a bare tail, and read only if that was further. `Reader.nextBefore` also hid its reader's failure there.
- **Fix.** Both examples always read on from their position and segment ID, which the node checks. `nextBefore` throws the failure, and the manual's recipe names the IDs that a follower must compare.
- **Tests.** `TestNoBalanceComesFromALedgerThatHasBeenReplaced`, and in Java `aReaderThatHasFailedSeemsToHaveReachedNoPosition` and `theReadmesReplicasSeeEachOthersWrites`.
- **Cost.** Each `get` of the examples opens a read.
