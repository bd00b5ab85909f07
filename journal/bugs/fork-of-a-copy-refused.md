# A backup or copy of a standby cannot be made into a database

Found by a model testing the config database, a wrong refusal. **Fixed.**

- **How it showed.** A database's log was backed up from its standby, and restored. `db fork` refused both intact snapshots as "not of the log that was copied".
- **Cause.** A snapshot had to have the ID of the log that was copied last. That was the standby's, and the snapshots have the first log's.
- **Fix.** A snapshot also fits if the copy has a replica's report of its checksum, at its position. Each snapshot is taken at a check, and the checksum covers every command so far, with its proposer's random ID. So this works for the backups that exist, through any number of copies.
- **Cost.** A copy of a copy that ends between a snapshot's position and the first report on it needs the snapshot before.
- **Rejected.** Going by the snapshot's last entry alone, which the copy lacks if it begins at the snapshot.
- **Tests.** `TestACopyOfACopyInheritsOnlyTheSnapshotsOfItsOwnHistory` in `replica`.
