# A batch that changes on its way to a replica is acknowledged, and readers get different entries

A model testing faults from the field found it: a wrong answer, and with a second fault a loss. **Fixed.**

- **How it showed.** Without TLS, a firewall rule changed two bytes between a sequencer and a replica, so that TCP's checksum still fitted. Readers at some nodes got an entry that nobody had appended, through swaps, scrubs and restarts, and `status` was healthy.
- **Cause.** Bytes were given a new checksum before the one that they came with had been compared. The replica never looked at the batch's CRC, the disk summed what it was given, the scrub compared only the disk's sums, and an excerpt got a fresh one.
- **Fix.** Each hop now compares what the last one gave.

  | Hop | Check |
  |---|---|
  | Gateway to sequencer | The record's CRC, which gateways have always sent for deduplication. A copier's records get one too |
  | To a replica or a holder, in an append, a seal's repair or a fill | The batch's own CRC, before it is relayed, fed to readers, written or acknowledged. That covers stripes, rings and compressed batches |
  | From a disk, for a read, a lookup or the scrub | The batch's CRC as well as the frame's. A copy that is already wrong counts as damaged, and is mended like any other |
  | A lookup that reads only a section of a large batch | The directory says whether the batch fitted its CRC after the sections were summed. If not, the batch is read whole |
  | To an archive, a tag index, a filter, a decompression or a copier | These already took only batches that had passed `batch.Check` |
  | Every other message between nodes | A stamp with CRC32Cs ahead of each frame of the mesh. One that does not fit ends the connection, and is logged |
  | Between embedded etcd members, and from nodes to those | Records with a CRC32C, beneath HTTP and gRPC. A member of an earlier release declines them, and is called again without |
  | Between a node and a Go or Python client, copiers included | A stamp in each message of the direct transport, as a field that earlier releases skip |

  Plain gRPC and HTTP have no place for a checksum that every client would send. So the other clients, and an operator's own etcd, still need TLS against this, as the guarantees now say.

- **What was considered.**
  - Judging the batch's CRC in recovery too. A wrong batch in the last group would then pass for a torn write and be cut off, although it had been acknowledged.
  - Gating the stamps on the cluster version, or negotiating. The mesh's connections go one way, and an earlier sender hangs up if it hears anything. But earlier receivers drop a frame of no kind, so a stamp has that form and needs neither.
  - One checksum behind each frame. A changed length would leave the receiver waiting for up to 160 MB on a quiet lane, so the lengths have their own, ahead of them.
- **Tests.** `TestNoEntryIsAcknowledgedByReplicasThatGotItChanged`, `TestAHolderKeepsNoBatchThatItGotChanged` and `TestBytesThatChangeOnAnyHopReachNoDiskAndNoReader` in `test/sim`, `TestABatchThatWasStoredWrongIsNeverServedAndCanBeMended` in package disk, and `TestAFrameThatChangesOnItsWayEndsTheConnectionAndIsNotDelivered` in package mesh. `TestAnEntryThatChangesBetweenAClientAndItsNodeIsSentAgain` in `test/e2e`, the direct transport's vectors, and the tests of package summed cover the other links.
- **Cost.** A directory has four more bytes, which earlier releases take for padding. A lookup in a large batch that an earlier release stored reads all of it, which is up to 1 MiB in place of 40 KiB. A frame has 21 more bytes, with TLS too, and a message of the direct transport 6 without it.

  Three runs of each build, in turn, on three cores of a busy AMD EPYC machine:

  | Benchmark | Before | After |
  |---|--:|--:|
  | `BenchmarkEncode` of package disk: a batch of 100 KB, off the loop | 30 to 33 µs | 36 to 38 µs |
  | `BenchmarkCall` of package mesh, with no payload | 29 to 31 µs | 30 to 34 µs |
  | The same with 8 KiB | 39 to 40 µs | 42 to 44 µs |
  | The same with 128 KiB | 323 to 413 µs | 321 to 397 µs |

  So one pass of CRC32C takes about 65 ns for each KB, which at 150,000 appends of 1 KB a second is 1% of a core. By counting, an append now has about fifteen more passes across the cluster: 15% of one core in all.
  Only a replica's or a holder's check and the stamps of frames under 8 KiB are on a loop. The whole path was not measured at that rate, nor were the direct transport's stamps and etcd's links.
