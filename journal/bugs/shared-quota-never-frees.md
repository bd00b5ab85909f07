# Trims give no room back when several logs share a quota

A model testing the core, a stall. **Fixed.**

- **How it showed.** Eight logs reached their quota of 100 MiB together. Each was trimmed to its last ten entries, and all were still refused. So were logs that had only had failed conditions.
- **Cause.** A trim frees only whole segments, and each log rolled at a quarter of the whole quota. From five logs on, the open segments alone could fill it.
- **Fix.** An open segment may take half of what the other open ones have left of the quota's first half, or an equal part of a quarter. Together they so take at most three quarters.
  A plain equal part was rejected: one busy log among a thousand idle ones would roll many times a second.
- **Test.** `TestTrimsGiveRoomBackHoweverManyLogsShareAQuota`, in `test/sim`.
- **Cost.** Logs that share a quota roll more often: eight equal ones about four times as often. A segment still has at least 64 KiB, so a quota needs several times that for each log.
