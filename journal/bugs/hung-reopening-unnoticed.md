# A disk that hung while a file was reopened passed for healthy

Found by a tester, a slowdown. **Fixed.** It came with the fix of [the storm of handovers](handover-storm.md), and was never released.

- **Cause.** That fix judges a disk only by its time in system calls, and timed writes, creations and truncations. A write to a closed file first waits for an open and a read.
  If those hung while the node's other fsyncs worked, the node went on calling its disk healthy.
- **Fix.** A reopening with at most 1 MiB to search is timed too. A longer recovery is not, since it may take long on a sound disk.
- **Test.** `TestAWriteWhoseFileHangsAsItIsReopenedIsAStall`, in `internal/storage/disk`.
