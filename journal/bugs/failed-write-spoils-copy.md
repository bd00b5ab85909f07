# A write that the file system fails spoils its copy until the node restarts

A2.6, a hang. **Fixed.**

- **How it showed.** Simulator seed 933075 once: a seal needed a copy whose write had met a full disk, and the log stayed down after space had returned.
- **Cause.** After a failed write or sync the system may have dropped data, so the copy refused every later write.
- **Fix.** Two seconds after the failure, the next write closes the file and recovers it as a restart would. The replica still acknowledges no more appends to that copy.
  The simulator used to restart every such node before it asked for service, and no longer does.
- **Tests.** `TestACopyTakesWritesAgainAWhileAfterOneHasFailed`, in `internal/storage/disk`.
- **Attack.** Traced for pages that the kernel has dropped: recovery writes every unproven frame again and syncs it before it counts. The test's file system drops them as Linux does. Nothing was found.
- **Cost.** None.
