# Two backups whose URLs read alike share a cursor

Found by a model testing the copies, a loss. **Fixed.**

- **How it showed.** Two machines each followed a log to their own disk, under one path. While one was down, the other moved their one cursor, and the log was trimmed past the first backup.
- **Cause and fix.** As for [a bare mount point](bare-mount-point-takes-cursor.md): the cursor's name now has the backup's ID.
- **Tests.** `TestACopierMovesOnlyTheCursorOfItsOwnCopy`, in `test/e2e`.
- **Cost.** Each copier warns of the other's cursor as it starts. If two backups of 0.2.0 share a cursor, the first to be continued takes it over, so continue both before the next trim.
  A duplicate of a backup's folder is the same backup to a copier, unless it has another URL.
