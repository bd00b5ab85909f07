# Older disks miss an archive that was first used after they were copied

Found in a review, a loss. **Fixed.** That holds wherever the backup or the operator names the archive. Otherwise it is [a documented limit](../../docs/restore.md#a-restore-without-all-the-disks).

- **How it showed.** Every disk was put back to when a log had 2 entries and no archive. The restore kept those 2 of 30, was healthy, and gave position 2 again. With `--archive` it found all 30.
- **Cause.** Nothing on those disks names the archive. A backup that did name it was overlooked too, if the log had opened no segment between the copying and the backup.
- **Fix.** The backup's archives are asked unless the disks have a later segment, and the restore keeps waiting for one that is silent.
- **What cannot be fixed.** With no such backup and no `--archive`, the inputs are just those of a cluster that stopped when the disks were copied. A reader of the later entries [gets `FORKED`](../forks.md).
- **Test.** `TestAnArchiveThatTheDisksDoNotKnowIsFoundIfTheBackupOrTheOperatorNamesIt`, in `internal/recovery`, which also asserts the limit.
