# A restore keeps the damaged one of two archived copies, and deletes the intact one

Found in a review, a loss. **Fixed.**

- **How it showed.** The store was lost while a move from one archive to another had left both copies of a segment. One had lost an object. The restore put that in the chain, and had the other deleted.
- **Cause.** A copy counted as whole if it had its index and its first batch. Between two such, the backup or the order of the listing decided.
- **Fix.** If a segment has two archived copies, the one that is to be kept is read back first, and the other is taken if only that can be read. If neither can, neither is deleted.
- **Tests.** `TestARestoreDeletesNoArchivedCopyInFavourOfADamagedOne`, in `internal/recovery`.
- **Cost.** A restore waits for one read of each such segment. There are few, unless the cluster could not delete from the archive that it left. A second copy that is spared stays until it is removed by hand.
