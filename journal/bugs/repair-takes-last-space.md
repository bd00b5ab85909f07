# Repair takes the last free space, and every log stops until an operator trims

REC5, a broken promise. **Fixed.**

- **How it showed.** One node of five died. The others had 60 MiB each to spare, which repair took within 5 s, and all appends were refused.
- **Cause.** Repair and appends stopped at the same threshold.
- **Fix.** Before a segment is moved, each node that would get a copy is asked whether it would keep a twentieth of what it holds free, and 256 MiB at least, besides the reserve. If not, another node is tried, and `status` says that space is needed.
  A segment that is down to one copy is not held back.
- **Tests.** `TestRepairLeavesTheLastSpaceToAppends`, in `internal/control/repair`. The first case, the recorder's `full-disks`, has held since.
- **Cost.** On nearly full disks segments stay at two copies, and a retirement waits, until there is space. One more call for each copy that is made.
