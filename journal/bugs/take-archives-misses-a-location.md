# After `take-archives` succeeds, archiving can still be refused

Found by a model testing restores, a stall. **Fixed.**

- **How it showed.** At a restore, a log had no segment in an archive that it had used: they were trimmed, or `archive` had moved nothing. `take-archives` succeeded, and the next `archive` there failed, since the old cluster or an unknown one owned the log.
- **Cause.** The command looked only where there was a segment, garbage, a policy or a pending move. The owner's record outlives all those.
- **Fix.** It [also claims](../../internal/control/repair/owner.go) the target of the log's last move, and each location that a restore found the log to have used. Such a location may have been closed, so its failure is only logged.
  If it has no owner's record, it is taken together with the named owner's, and so needs no second command.
- **Turned down, on paper.** To remember that the old cluster is gone, and take its records wherever they turn up, which would also cover a location that no input of the restore names. A rehearsal that was given the archives by mistake would then take them back from the live cluster.
- **Cost.** The command asks more locations, and waits for one that hangs.
- **Test.** `TestTakingTheArchivesCoversThoseThatHoldNoSegment` in `internal/control/repair`.
- **Second fix.** After several restores, an old backup could lead to a location that an earlier ancestor still owned, and the command refused to choose among two owners. A model testing the first fix found that.
  If every owner is an ancestor of this cluster, the command now names them all and takes from all. The test is `TestOneCommandTakesTheArchivesOfSeveralAncestors`, in `test/e2e`.
