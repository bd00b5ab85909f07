# `migrate` takes old segments from five copies to three unasked

Found by a model testing restores, a broken promise. **Fixed.**

- **How it showed.** A log with five replicas got `swap --replicas 3` without `--yes`, which leaves its older segments their five copies. After `migrate` to `striped` and back, they had three.
- **Cause.** A move to another protocol was placed by the log's present layout.
- **Fix.** [The move keeps the segment's number of copies](../../internal/control/repair/replicas.go), unless the operator has confirmed that the log's segments give some up. The `etcd` protocol and archives choose their own number, as before.
- **Second fix.** A model testing the core found the same after `migrate` to `etcd` and back, since that protocol has no members to count. The segment now records the number. A restore with no backup takes it from the placement in which the segment was written.
- **Cost.** Such a migration waits while fewer than five nodes take copies.
- **Tests.** `TestAMigrationKeepsTheCopiesThatASwapDidNotGiveUp` in `internal/control/repair`, and `TestAMigrationToEtcdAndBackKeepsFiveCopies` in `test/e2e`.
