# Trims give no room back when several logs share a quota

A model testing the core, a stall. **Partly fixed.**

- **How it showed.** Eight logs reached their quota of 100 MiB together. Each was trimmed to its last ten entries, and all were still refused. So were logs that had only had failed conditions.
- **Cause.** A trim frees only whole segments, and each log rolled at a quarter of the whole quota. From five logs on, the open segments alone could fill it.
- **Fix.** An open segment may take half of what the other logs' last two have left of the quota's first half, or an equal part of a quarter.
  The first fix counted only the open ones. A model testing it filled five logs in turn: each was rolled as the next grew, and its last entries kept that sealed segment.
  A plain equal part was rejected: one busy log among a thousand idle ones would roll many times a second.
- **Tests.** `TestTrimsGiveRoomBackHoweverManyLogsShareAQuota` and `TestTrimsGiveRoomBackToLogsThatFilledAQuotaInTurn`, in `test/sim`.
- **Cost.** Logs that share a quota roll more often: eight equal ones up to eight times as often. A segment still has at least 64 KiB, so a quota needs several times that for each log.
- **What is left.** Disks can fill in the same way, if they have less room than one segment of each log. `TestTrimsGiveRoomBackOnDisksThatOpenSegmentsHaveFilled` is marked. There was no time for a fix.
  Nothing counts the logs until a disk is nearly full, which is too late to roll them. Try copying the few entries that are left of such a segment into a new placement.
