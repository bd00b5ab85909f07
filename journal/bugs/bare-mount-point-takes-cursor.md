# A copier that starts before its volume is mounted takes the real backup's cursor

Found by a model testing the copies, a loss. **Fixed.**

- **How it showed.** `log backup --follow` started once on a bare mount point. If it could not write there, it deleted the real backup's cursor. If it could, it began a second backup and moved that cursor. A held trim then passed the real backup's end.
- **Cause.** The cursor was named for the URL, and a backup had no identity.
- **Fix.** Each backup has a random ID, in an empty object that is never replaced, and the cursor's name has both the URL's hash and the ID. While a target is being made, a cursor of its own holds the start. A copier touches only the cursors of a target that it has found, and warns of others with its URL or its ID.
  A backup of 0.2.0 gets an ID that is marked as the heir of the old cursor. The copier sets the new cursor before it removes the old.
- **Not chosen.** An ID in the manifest would be overwritten by a second first run, and would fail 0.2.0's checksum. To refuse an empty URL that has a cursor would stop [a second machine's backup](backups-share-a-cursor.md).
- **Tests.** `TestACopierMovesOnlyTheCursorOfItsOwnCopy` and `TestTheBackupsAndCursorsOfAnEarlierReleaseGoOn`, in `test/e2e`.
- **Cost.** A backup that is deleted and begun again leaves its old cursor until `cursor delete`, and so does one that was followed on a bare mount point. Each start of the copier names that cursor.
