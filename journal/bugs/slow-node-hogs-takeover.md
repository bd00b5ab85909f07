# A node with a slow downlink keeps the others from taking over a log

Found by a tester, an outage. **Fixed.**

- **How it showed.** A sequencer died with some MB in flight, and its standby could receive 30 Mbit/s. With a kill every 6.5 s nobody was served for 17 s. In the simulator, at 1 MiB/s, one kill took 25 s.
- **Cause.** The others leave a takeover to a node that is at it. The slow node's reads timed out after 5 s, and it began again 10 ms later.
- **Fix.** A node whose takeover has failed after more than 3 s waits for 1.5 s, which outlasts the others' backoff. The same run takes 5.4 s.
- **Tests.** `TestAStandbyWhoseLinkIsSlowLeavesATakeoverToTheOthers`, in `test/sim`.
- **Cost.** Up to 1.5 s more after such a failure, if no other node does better. A slow replica that the seal needs [still stalls the log](slow-links-stall-log.md).
