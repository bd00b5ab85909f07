# A backup and its duplicate at one mount point share a cursor

Found by a model testing the copies, a backup that cannot go on. **Fixed.**

- **How it showed.** Two disks took turns, and the second had been seeded with `cp -a`. Its follower moved the first's cursor, and the log was trimmed past the first.
- **Cause.** The duplicate has the same URL and the same ID.
- **Fix.** In a directory, the cursor's name also depends on when the ID's file was made, which no copy of a file keeps.
- **Rejected.** An inode's number changes with each mount of exFAT, and every change would leave a cursor behind.
- **Test.** `TestACopierMovesOnlyTheCursorOfItsOwnCopy`, in `test/e2e`.
- **Cost.** A backup that is moved to another disk leaves its old cursor until `cursor delete`. Each start of the copier names it.
  An image of a whole disk still counts as that disk, and so does a duplicate where Linux tells no birth time. A copier sees the same there whether the first disk is back or its twin is.
