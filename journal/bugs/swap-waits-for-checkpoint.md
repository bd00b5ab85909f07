# A swap of a log with `--retain-bytes` can outlast the command's timeout

Found by a model reviewing the code, a stall. **Open.**

- **How it shows.** With 240,000 keys and 300 ms for each operation of the disks, a swap that followed another took over the command's 30 s. The swap stays pending meanwhile, and is made in the end.
- **Cause.** [The controller](../../internal/control/controller/assess.go) holds such a swap until the open segment's checkpoint is whole, or [the limit could never drop a segment](retention-rolls-before-checkpoint.md). A checkpoint takes one commit for each 64 KiB.
- **Not tried.** No fix has been tried yet. Try sending the checkpoint's parts without waiting for each commit while a swap is pending.
- **Test.** `TestALimitOnSizeDoesNotHoldASwapPastTheCommandsTimeout`, in `internal/control/repair`, which is marked.
