# With a thousand logs, the loss of one node stops most of them for good

Found in a review, an outage. **Fixed.**

- **How it showed.** On five nodes with 1,000 logs or more, a kill, a freeze or a graceful restart of one node could start handovers that never ended. `status` called sound disks hung, or did not answer,
  and restarting every node did not help. With 10,000 logs, one scrape of `/metrics` did the same. No entry was found to be lost.
- **Cause.** Every handover started at once, so they missed their timeouts together and started again. Each attempt left files to be created and deleted, in a queue that appends shared.
  Time in that queue was held against the disk, which moved more logs. Meanwhile the loop visited every log at each change of suspicion, and every open file at each release of one.
- **Fix.** A node runs a few handovers at a time, and those with waiting callers first. Preparations have their own queue, and are dropped once their callers have gone. A disk is judged by its time in the system call.
  Reviews and status reports give the loop back as they go, and a report asks the replicas once for all logs that are stored in the same place. [Many logs](../many-logs.md) has the design and the figures.
- **Tests.** `many_logs_test.go` in `test/sim`, `slots_test.go` in `internal/control/controller`, and `backlog_test.go` in `internal/storage/disk`. `test/manylogs` repeats it on real processes.
- **Cost.** A log may wait in line for its handover. `status` no longer checks each idle log's own copies, so a fault in those of just one log shows only when a client uses it. No format changes.
