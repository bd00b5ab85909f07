# Free space is overstated 256 times on virtiofs

Found in a review, an outage. **Fixed.**

- **How it showed.** On volumes whose `f_bsize` is 1 MiB and `f_frsize` 4 KiB, appends went past the reserve. The disks reached zero, the metadata store stopped, and `trim` failed.
- **Cause.** Two copies of one calculation multiplied the available blocks by `f_bsize`. Linux counts them in `f_frsize`.
- **Fix.** [One function](../../internal/process/files/space.go) serves both. On a FUSE volume with those sizes, a node then reported 449 MiB free of 450, appends stopped with 246 MiB left, and a trim revived the log.
- **Test.** `TestFreeSpaceIsRightWithTheBlockSizesOfVirtiofs`, in `internal/process/files`.
