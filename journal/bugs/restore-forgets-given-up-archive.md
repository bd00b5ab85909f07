# A restore forgets a deleted log's given-up copies in an archive

Found by a model testing restores, a broken promise. **Fixed.**

- **How it showed.** The loss of an archived segment was accepted, the archive returned, and the log was deleted. After a restore, even from a fresh backup, `given-up list` did not show the copy and `given-up save` failed.
- **Cause.** [The records were lost with the store](restore-deletes-given-up-copy.md), and so was the garbage record by which a purge deletes the objects.
- **Fix.** The records now outlive the store. The restore's last round also [makes garbage again](../../internal/recovery/kept.go) of each kept archived copy that no chain names, which then waits for its purge as before.
- **Cost.** None beyond that of the records. A copy that is purged before the restore has heard or retired every node only loses its record, like any garbage that a restore forgets.
- **Test.** `TestADeletedLogsGivenUpArchiveCanBeSavedAndPurgedAfterARestore` in `internal/control/repair`.
