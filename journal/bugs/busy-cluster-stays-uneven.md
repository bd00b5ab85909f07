# The balancer moves no copy while appends exceed 32 MiB a second

Found by a benchmark, uneven disks. **Open.**

- **How it shows.** [At 2 TB](../runs/two-terabytes.md), one node held 1,616 GB and another 173.
- **Cause.** [The balancer](../../internal/control/balance/copies.go) waits for a minute of light appends, which a busy cluster never has. It never moves a striped segment either.
- **Not tried.** No fix has been tried yet. Try moving copies under any load once a disk is far above the mean, within `--repair-rate`, and moving a striped segment one group at a time.
- **Test.** `TestSealedCopiesSpreadUnderHeavyAppends`, in `test/sim`, which is marked. Striped segments have none.
