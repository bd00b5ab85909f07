# A sequencer whose link had a long queue was voted lost

Found by the simulator, a needless handover. **Fixed.** Nothing was lost.

- **How it showed.** Twelve readers of history began at once on links of 12 MB/s. With 2 of 12 seeds the log was handed over because its "sequencer was lost", though no node had a fault.
- **Cause.** Readers of history start at 32 MiB/s, so the sequencer's queue grew by 150 ms before the limit had come down. Its frames kept arriving all the while.
  But a ping is allowed only 100 ms more than the one before it took, so four nodes called the link down at the same moment, and that was a majority.
- **Fix.** A ping's timeout is there to find a node that speaks and cannot hear. Each heartbeat already says whether bytes have come from its receiver.
  Time in which the heartbeats say so no longer counts against a ping, up to 1.28 s.
- **Tried.** Lowering the readers' limit in proportion to the queue, and not by a fifth, failed with 3 of 12 seeds. Most of the queue is there before any round trip shows it.
- **What remains.** The burst itself does. In the two seconds after those readers begin, the slowest append takes 240 to 430 ms.
- **Tests.** `TestALinkIsNotDownWhileFramesComeOutOfItsQueue` and `TestALinkWhoseQueueGrowsWithoutEndIsDown`, in `internal/cluster/health`.
  `TestTheLogMovesOntoSlowLinksThatReadersOfHistoryWouldFill`, in `test/sim`, runs three seeds, and passes with `-slow-link-seeds 12`.
