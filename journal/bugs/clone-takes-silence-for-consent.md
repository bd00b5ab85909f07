# A clone deletes the live cluster's archived segments if nobody objects

Found by a model reviewing the records of earlier bugs, a loss. **Fixed.**

- **How it showed.** A cluster on copies of the disks trims a log, while the live cluster is down or cannot reach the archive for the day's notice. The clone then deletes the segments, and their mirror. The guarantees excused that.
- **Cause.** [The notice](clone-deletes-archive.md) took silence for consent, since nothing on the disks tells a clone from the original.
- **Fix.** A clone has the disks, but none of the running processes. So the knowledge that a cluster is the original [lives only in memory](../../internal/control/repair/original.go), and running nodes pass it to those that start.
  It begins when a cluster has nothing in any archive, or with `metadata take-archives --yes`. A node without it gives notice as before, and deletes only on `purge-archives --yes`. Nothing is stored, and a node of 0.2.0 only fails to answer.
- **Turned down, on paper.** To delete only on a purge. Retention would then never free an archive by itself.
- **Cost.** After all nodes were down together, and after the upgrade from 0.2.0, trimmed segments stay in the archives until an operator runs `take-archives --yes`. `status` warns once a deletion is overdue.
  A copy of running machines that includes their memory is no copy of disks alone: only the notice protects against that.
- **Tests.** `original_test.go` in `internal/control/repair`.
