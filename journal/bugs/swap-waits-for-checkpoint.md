# A swap of a log with `--retain-bytes` can outlast the command's timeout

Found by a model reviewing the code, a stall. **Fixed.**

- **How it showed.** With 240,000 keys and 300 ms for each operation of the disks, a swap that followed another took over the command's 30 s. The swap stayed pending meanwhile, and was made in the end.
- **Cause.** [The controller](../../internal/control/controller/assess.go) holds such a swap until the open segment's checkpoint is whole, or [the limit could never drop a segment](retention-rolls-before-checkpoint.md). A checkpoint took one commit for each 64 KiB.
- **Fix.** While such a swap is pending, [the parts may fill half of the sequencer's window](../../internal/log/sequencer/checkpoint.go). That is bounded in time, so a slow link is not flooded.
- **Cost.** Appends share the window with the checkpoint until the swap is made. The swap still waits for as long as the disks and links take to carry the checkpoint.
- **Test.** `TestALimitOnSizeDoesNotHoldASwapPastTheCommandsTimeout`, in `internal/control/repair`.
