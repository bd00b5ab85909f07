# 0.2.0 serves wrong entries from a newer archive

Found by a model testing [the wider digests](reused-token-acknowledged.md), which caused it. A wrong answer and a crash. **Fixed.**

- **How it showed.** 0.2.0 restored an archive that had been written at cluster version 3. It served `r0, r387, r387` for `r0, r1, r2`, and two nodes panicked.
- **Cause.** A record with a wide digest has a longer head. Data directories and backups of the metadata had gained a new format with the cluster version, and archives had not.
- **Fix.** At version 3 a segment is archived in [format 6](../../internal/loglets/archive/archive.go). 0.2.0 finds its index, says that it does not know the format, and does not rebuild the log.
  The parts have new names, since 0.2.0 would search them if the index were missing or damaged. Below version 3 a node asks the store for the version before it places a segment in an archive.
- **The same elsewhere.** 0.2.0 refused a data directory and a backup of the metadata, and restored a log's backup rightly. By reading, the format of snapshots is unchanged, and only a forked database's has a newer version.
  But its `inspect --dump` panicked, and its restore took the folder `segments` if the rest of the directory was gone. From version 3 on that folder has [an empty file](../../internal/storage/disk/names.go) whose name 0.2.0 refuses.
- **Cost.** 0.2.0 cannot read even an older segment that was archived after `upgrade confirm`. A restore fetches the index of a segment that has no parts left twice.
- **Tests.** `TestRelease020FindsButCannotReadWhatIsArchivedAtVersion3`, in `internal/loglets/archive`, and `TestTheSegmentsAloneShutRelease020Out`, in `test/e2e`. Neither runs 0.2.0, which was tried by script.
