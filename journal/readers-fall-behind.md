# Readers fall behind, or wait, on busy machines

This is partly fixed, and what is left has no test: it shows only under loads that are too large for CI, or on starved cores. Benchmarks, the recorder and a test found it.

| What was seen | The command |
|---|---|
| The reader that allows trims fell behind, [the disks filled, and the log stopped](runs/promises-of-0.2.0.md). Three runs of three on four cores, and none on eight or ten | `make promises ARGS='blackout --seed 1513'`, on four cores |
| [Twelve readers fell behind from 75,000 appends a second](runs/peak-on-separate-machines.md), and lagged up to 14.7 s at 50,000 | It needs separate machines, and that page has the method |
| [One read took 10.1 s](runs/promises-of-0.2.0.md) on `etcd` while its leader kept freezing. Seen once | `make promises ARGS='limping --seed 1516'` |
| [`status` was healthy while a probe waited six seconds](test-tiers.md). Seen once | `go -C test test ./e2e -run TestEveryKindOfFaultHasATurn`, on starved cores |

- **Cause.** In the first, [that reader was held at the least share](bugs/polling-reader-starves.md), which is fixed. But a follower got under half of the log's rate there too, perhaps since the recorder shares those cores. The others were not traced, and may differ.
  The simulator shows [followers falling behind on nearly full links](bugs/backlog-drains-slowly.md), which has a marked test, but it has no processors.
- **Fixed since.** [Readers now keep their servers](pressure.md), and followers at the tail are not held back for a busy processor. The first command then held every promise, in one run on four cores.
  The second was reproduced on shaped links, where it is gone. On [separate machines](runs/where-the-time-goes.md) readers still fall behind at 75,000 a second, and that page has the causes. The last two are as they were.
- **Not tried.** If it comes back, try slowing the appends while a follower that holds trims is losing ground.
