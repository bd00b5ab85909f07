# The large log, for 0.3.0

- **Question.** Does `make large-log` still read every entry back, and meet its bounds, at 200 GB? [The run at 2 TB](two-terabytes.md) predates dormant logs, memos and tags.
  Its bounds are on latency and rates, and the usual machine had a load average of over 200, so it took one separate machine of 16 cores.
- **Second question.** In that run appends waited 6.6 s during the repair, while the host withheld up to 58% of the processor time. Does that wait recur on 32 cores, which the run at 2 TB had?
- **Answer.** Every entry was right in both runs, and the long wait did not recur. Six of ten criteria were met on 16 cores, and seven on 32. Neither host was quiet, so the latencies and rates say little about the product.
- **Method.** `-size 200GB` and otherwise the rig's defaults, on `a9b093f0`, once on each of two virtual machines with 64 GiB. The segments were in memory, so the runs [show nothing about disks or links](../../test/README.md#a-log-of-2-tb).

Latencies are the appends' p99 before the step and during it, and then the worst, in ms. Steal is the share of processor time that the host withheld. Misses are in bold.

| | 16 cores | 32 cores |
|---|---|---|
| The whole run | 18 minutes, steal 18% | 16 minutes, steal 9% |
| Entries read where they were acknowledged | All 201,070,131 | All 200,640,134 |
| Fill | 644 MB/s | 694 MB/s |
| Scrape | **3.5; 36.5**; 58, steal 44% | **33; 154**; 196, steal 50% |
| Repair of the fullest node | 114 s, at **60 to 66%** of the repair rate | 81 s, at **79 to 83%** |
| Appends beside the repair | **4.4; 6,351; 6,635**, steal 25% | 78; 32; 80, steal 18% |
| Retirement | 68 s; 13; 190; 296 | 57 s; 5.2; 4.5; 12 |
| Replay of 30 GB beside trims | 1,281 MB/s | 1,291 MB/s |
| Appends beside the balancer | **3.7; 26.8**; 71, steal 15% | **2.7; 13.7**; 51, steal 6% |
| The worst append in a rolling restart | 30 | 40 |
| The most memory of a node | 1.08 GB | 0.96 GB |
| The fullest node at the end, over the mean | 1.04 | 1.05 |
| The busiest node's share of sequencers, after the join and after the restarts | 1.14, 1.14 | 1.14, 1.14 |

## What it leaves open

- **The wait of 6.6 s was not traced.** The failover before it paused the log for 26 ms, there was no other handover than those for the lost node and for full segments, and no node logged a slow append.
  For 20 s of the repair, steal was 55 to 58% and up to 66 threads waited to run. The rig's appends are an open loop, so a backlog counts in full. That fits starved processors, and does not prove it.
- **The repair's bound on latency was met on 32 cores only because the calm period before it was disturbed.**
- **The balancer missed its bound in both runs, as it did at 2 TB,** and on 32 cores steal was low then. That miss is probably the product's own.
- In both runs steal was near its highest during the scrapes, which begin 20 s after the fill. Why is not known.
