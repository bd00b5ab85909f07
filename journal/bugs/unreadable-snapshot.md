# One unreadable snapshot makes the whole store useless

DB14, a hang. **Fixed.**

- **How it showed.** With `EIO` in the first megabyte of either snapshot, no replica started from the other, and none wrote a new one.
- **Cause.** Every use of the store began by reading each snapshot's header, and failed if one did.
- **Fix.** Such a snapshot is passed over. It may be intact, or another cluster's, so it is not deleted or trimmed behind, and no loss is decided
  while it may hold the lost entries. A transfer that breaks no longer counts as damage.
- **Tests.** `TestOneUnreadableSnapshotLeavesTheOther`, in `replica`.
- **Cost.** It stays, and no snapshot's files are collected, until an operator deletes it. The replicas log its name.
