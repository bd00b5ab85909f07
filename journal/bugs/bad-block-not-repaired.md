# A bad block is never repaired, and status stays healthy

STOR5, leading to a loss. **Fixed.**

- **How it showed.** A copy whose reads failed with `ENODATA` or `EILSEQ` counted as whole through any number of scrubs. Linux gives those for a medium error and a failed integrity check on a direct read.
- **Cause.** Only `EIO` counted as a bad block, and the scrub dropped any other error.
- **Fix.** Every error number is a bad block, but for those that are about the process or the way to the disk. As before, it must fail again after the disk has proved that it works.
  A scrub that fails in another way is a problem in `status`, and is tried again in every slot.
- **Tests.** `TestTheScrubRepairsACopyWhateverErrorItsBadBlocksGive` and `TestStatusNamesACopyThatTheScrubCannotRead`, in `internal/control/repair`. No real failing device was used.
- **Cost.** None.
