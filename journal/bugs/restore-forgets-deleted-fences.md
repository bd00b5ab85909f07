# A restore forgets the fences of deleted logs

Found by a model reading the code, a wrong answer. **Fixed.**

- **How it showed.** A leader appends with fence 7, and its log is deleted. The cluster is restored, and a log of that name is made. The old leader's next batch landed there, and deposed any leader with a lower fence.
  The manual listed this among the things that a restore does not bring back.
- **Cause.** The fence was only in the name's tombstone, which neither a backup nor a manifest had.
- **Fix.** Each mirror keeps the highest fence that was left under each name, and a new log starts from that. Backups and manifests carry the table.
  A restore writes the entries that its store lacks before any name is free for a new log.
- **Rejected.**
  - Restoring the tombstones. A restore rebuilds no log whose name has one, so a later log of that name would be lost.
  - One generation for the whole cluster. After a restore, even a name that was never used would refuse generation 0.
- **Test.** `TestADeletedLogsFenceOutlastsRestores`, in `internal/control/repair`. On real processes the old leader's batch landed before the fix, and is refused after it, with or without a backup.
- **Cost.** 32 bytes in each manifest and backup for each name whose deleted log had a fence, or an end that could not be read. That is 32 MB at the limit of a million names, and a node writes its manifest at each deletion.
  Earlier releases ignore the field and the keys, so a node that goes back drops the table from its manifest until it is upgraded again.
