# `log backup --follow` moves its cursor past a part that is not durable

Found by a model testing backups on a failing disk, a loss. **Fixed.**

- **How it showed.** The disk under a `file://` backup died between a part's rename and its folder's sync. The copier began again, listed the part from the page cache, and moved its cursor past it. After a trim, 14,000 entries were in neither the log nor the backup.
  A kill at that moment, a restart and a power cut did the same.
- **Cause.** A directory shows an object before it is durable, and the copier took what it had listed for stored.
- **Fix.** [`blob.Confirm`](../../blob/confirm.go) syncs the object's folders. It then makes and syncs an empty file, since a sync may succeed after one that failed. The copier calls it after every listing of its target.
- **The same elsewhere.** A move to an archive that finds its objects in place writes nothing, and a replica trims behind snapshots that others wrote. Both now confirm those first. With a dead disk, `archive` had succeeded and freed the copies, though no entry was lost.
- **Cost.** Three fsyncs for each listing and each archived segment, and two whenever a replica moves its cursor on. `log backup` fails on a read-only volume even if there is nothing to add.
- **Tests.** The files named `unsynced_test.go` in `internal/logcopy`, `internal/control/repair` and `replica`. They fake the failure. The syncs themselves were tried by script, on ext4 images.
