# The balancer moves no copy while appends exceed 32 MiB a second

Found by a benchmark, uneven disks. **Fixed.**

- **How it showed.** [At 2 TB](../runs/two-terabytes.md), one node held 1,616 GB and another 173.
- **Cause.** [The balancer](../../internal/control/balance/copies.go) waited for a minute of light appends, which a busy cluster never has. It never moved a striped segment either.
- **Fix.** Under any load, copies move between nodes that differ by half of what the fullest holds, within `--repair-rate`.
  A node gives all its places in a striped segment to a node that has none, in its own zone or in one that the segment does not use.
- **Cost.** A busy and uneven cluster's appends now share the disks with those moves. The run at 2 TB was not repeated.
- **Tests.** `TestSealedCopiesSpreadUnderHeavyAppends` and `TestTheCopiesOfStripedSegmentsSpreadAndComeToRest`, in `test/sim`.
