# Ten thousand logs take over 10 s to recover

This is open, and has no test: it shows only under a load that is too large for CI. A benchmark found it. Nothing was lost.

- **How it shows.** [With 10,000 logs](ten-thousand-logs.md), all serve 10 s after a kill, 16 s after a graceful restart and 28 s after a kill of all nodes.
  [On too few cores](many-logs.md) that takes from 60 s to over two minutes, and the overload causes needless handovers.
- **The command.** `bin/manylogs -logs 10000 -rate 5000 -node-flags '--cores 5' -patience 5m -steps targets`, on 32 cores.
- **Cause.** Each log is handed over by itself and syncs its own files, and the one disk of those runs did about 12,000 syncs a second.
- **Whether it feeds on itself.** It did not in two later runs, each with five nodes on four cores and 1,000 appends a second. After a kill among 10,000 logs, all served in 21 s. Of 8,065 handovers, all but 49 were needed, one for each log that used the dead node.
  Among 3,000 logs, a kill of all nodes took 25 s and exactly 3,000 handovers. So nothing was changed.
- **Not tried.** No fix has been tried since those runs. Try sharing one sync among the seals and begins of many logs.

## After a restore

A model testing the core restored five nodes on four cores. The last log served after 6 s of 30 logs, 31 s of 1,000, and 185 s of 2,000. Each rebuilt chain makes every node save its whole manifest, so the work is quadratic. There was no time to try a rest between those saves.
