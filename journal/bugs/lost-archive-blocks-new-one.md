# A lost archive directory blocks a new archive on another volume

Found by a model testing the fixes to backups, a stall. **Fixed.**

- **How it showed.** An archive's mount point was gone. A new archive on a volume that was mounted beside it was not begun.
- **Cause.** Whatever lay under the rest of the lost path counted as perhaps on its volume.
- **Fix.** A directory on another device does not.
- **Test.** `TestALostDirectoryHoldsUpNoneOnAnotherVolume` in `blob`.
