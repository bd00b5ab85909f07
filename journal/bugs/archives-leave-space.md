# Some space that archiving should free never comes back

Found by a tester, a leak. **Partly fixed.** It remains for a restore with no old disk.

- **How it showed.** A log leaves an archive, and the metadata is restored while the old objects wait out their notice. They were never deleted.
  By reading, a node that cannot see an archive also keeps its replaced copies of that archive's segments for as long as that lasts, and says so only in its debug log.
- **Cause.** Neither a backup nor a manifest listed garbage, and a restore looks only in the archives that a log still uses. The node keeps its copy because it cannot read the segment, and might have the last one.
- **Fix.** The manifests [list such garbage](../../internal/recovery/garbage.go), and that of deleted logs. As it ends, a restore puts back into the bin whatever still has its notice in the archive.
  It leaves out the garbage of a log that has lost entries, which may be their last copy.
- **Attack.** A model made the archive that the log had left read-only, and `take-archives` then failed for good. It now passes over a location that fails and has only garbage. `status` goes on warning that the objects stay.
- **Cost.** Up to 4,096 placements in each manifest. The end of a restore waits up to 2 s for those archives.
- **Still open.** A backup lists no garbage, so a restore with no old disk forgets it. That was not tried: the list would have to wait in the new store until every chain is rebuilt.
  A restore also forgets what is beyond those 4,096, is only seconds old, or lies in an archive that does not answer just then.
- **Tests.** `strays_test.go` in `internal/control/repair`. `TestARestoreWithNoManifestRemembersTheGarbageInAnArchiveThatItsLogHasLeft` is marked as expected to fail.
