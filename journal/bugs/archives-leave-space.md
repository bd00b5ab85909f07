# Some space that archiving should free never comes back

Found by a tester, a leak. **Open.**

- **How it shows.** A log leaves an archive, and the metadata is restored while the old objects wait out their notice. They are never deleted.
  By reading, a node that cannot see an archive also keeps its replaced copies of that archive's segments for as long as that lasts, and says so only in its debug log.
- **Cause.** Neither a backup nor a manifest lists garbage, and a restore looks only in the archives that a log still uses. The node keeps its copy because it cannot read the segment, and might have the last one.
- **State.** There was no time to try a fix.
- **Test.** `TestARestoreRemembersTheGarbageInAnArchiveThatItsLogHasLeft`, in `internal/control/repair`, shows the first.
