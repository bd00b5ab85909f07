# The headline, after the fixes that require proof

Those fixes added a third witness to each commit, an address to each receipt, and an inherited fence to each verdict. This run asks whether they cost the headline anything.

    bin/benchmarks -secure -warmup 5s -scale 0.5 -phases calm,swap,kill-seq,freeze-seq headline

Nine nodes and 60,000 TLS clients shared 32 cores of an AMD EPYC and one disk. `fcf9d654` and `839581ed` ran three times each, by turns. Times are in ms, and no run had a violation.

| | 0.2.1 | With the fixes |
|---|---|---|
| Calm: p50 | 27.9, 25.9, 21.0 | 26.5, 25.3, 24.6 |
| Calm: p99 | 72.7, 88.6, 48.1 | 64.8, 61.2, 58.1 |
| The worst in a swap | 175, 139, 99 | 163, 124, 189 |
| The worst in a kill | 468, 359, 352 | 341, 376, 922 |
| The worst in a freeze just after | 3,648, 1,199, 1,146 | 1,771, 705, 543 |
| The nodes' µs for an append | 92.2, 90.9, 91.9 | 92.0, 91.7, 92.0 |
| Seconds for which the host withheld a core | 22.5, 8.7, 0.7 | 4.0, 1.3, 0.8 |

The first two runs of 0.2.1 had a busy host. Only the last pair was quiet, and there the fixes cost 3.6 ms at the median and 10 at the p99, which one pair cannot prove. The kill of 922 ms was not traced.
