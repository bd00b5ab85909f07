# When every disk is full

- **Question.** Why did appends hang and tail checks fail once all disks were full?
- **Answer.** Appends ran until writes failed, which stopped the sequencer. Now gateways refuse them a little earlier, and a sequencer whose appends have failed still serves readers.
- **Status.** It stands.
- **Commits.** `9521cb2`, and `360cbc7` for a sequencer that is lost.

A disk refused writes as soon as only its reserve of 256 MiB was free. The sequencer then stopped, and no successor could write its checkpoint, so nobody answered tail checks.

**Two thresholds.** A disk now *reports* that it is full at the reserve, and *refuses* at half of it. Between the two there is room for what was in flight and for
checkpoints, so failovers, restarts and the roll that a trim needs all work. That replaces the loan of the reserve which a trim used to arrange. Repair gets none of it. A node announces
the change at once, since at 150 MB/s the half second until an idle peer's next ping would take 75 of the 128 MiB.

**The gateways refuse**, when a log's segment is on a full disk and too few nodes have room for a majority. If enough have, the log is about to move, and its appends wait for that as for any handover.

**The code is `REFUSED`**, with a message that names the disks and the remedy. A final error was considered, as etcd has. But it would end every writer, and with it each database on the
log, over a condition that a trim cures in a second. So the shipped clients retry until their deadline, and then report that message. HTTP and bare gRPC callers get it at once.

**A stranger can take the reserve too**, with no warning. Writes then fail, and the sequencer stops appending. It used to fail tail checks from then on. But its commit point is still
the tail until someone seals or closes the segment, and a tail check already rules out both, so it now goes on answering. A successful tail check no longer counts as progress
at a gateway whose appends are waiting, or it would keep other nodes from taking over.

**A sequencer that was lost below half of the reserve had no successor**, so tail checks waited for space. A failover needs three writes: the successor's file, the seal's repair of
the batches that were in flight, and the begin. Those may now use all but an eighth of the reserve. At first they could use all of it, but a write that the file system fails corrupts its copy until the node restarts, and seed 933075 found a log that stayed down for that.
The rest of a large checkpoint may not, so the new sequencer can fail at once, and go on serving readers.
It is not replaced while too few disks have room, or each replacement's begin would take a little more of the reserve.
A ballast file that is deleted when the disk fills, as CockroachDB keeps, was considered and not built: whoever filled the disk would take that space too.

Since [a failed write no longer spoils its copy](bugs/failed-write-spoils-copy.md), those three may use all of the reserve again. A successor that cannot write its begin answers tail checks all the same, in most cases of [disks with no room at all](bugs/no-space-stops-reads.md).
