# The measurements behind the sizing guide

[The manual](../../docs/sizing.md) gives the rules. These are the runs that it once quoted beside them. Their builds' appends waited for one fsync, as under the `fast` commit rule.

- **Ten-gigabit links, to scale.** At 20,000 appends a second on 1,333 Mbit/s, seven nodes kept the readers' p99 lag at 123 ms through swaps and the loss of one, and at about 60 ms in [three runs on one machine](../fan-out.md#capped-links-again-on-one-machine).
- **Readers of history.** Before followers were treated apart, on [links capped at 350 Mbit/s](../fan-out.md#on-capped-links) and half full of appends, twelve caused no handover and added up to 55 ms to the appends' p99. That was about twice the p99 without readers on separate machines, and four to nine times on one. Together they read less than four times the log's rate, and none gained on it.
- **Replays.** Ten readers that replayed [the large log](large-log.md) at once got 120 to 230 MB/s each.
- **Many machines lost.** When eight of 42 went within six seconds, 13 segments of 4,083 were lost.
- **Restarts.** With 3,700 segments, a node served again 0.25 to 1.3 s after it was started.
- **The times to repair** assume 90% of `--repair-rate`, which [the rig](two-terabytes.md) reaches without real disks or links.
- **The deployment guide** was [followed under systemd on five machines](deployments.md#systemd), with each remote step run on its machine and not over ssh.
- **A config database of 16 GB** took 89 s over a snapshot, on the disk of the nodes. Meanwhile 10,000 puts a second had a p99 of 11 ms.
