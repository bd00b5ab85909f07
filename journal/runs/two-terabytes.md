# The run at 2 TB

- **Question.** Does `make large-log` meet its criteria at 2 TB? It had run at 10 GB. The full size needs 32 undisturbed cores for over an hour, so it took one separate machine.
- **Answer.** Eight of ten are met, and every entry was right. Repair and the balancer both more than double the appends' p99.
- **Method.** One run of 88 minutes, on 32 virtual cores with 64 GiB, with the rig's defaults. Those set `--repair-rate` to 384 MiB/s, three times the nodes' own.
  The build had the parallel repair, but not yet dormant logs or the changes to the readers' shares. The segments were in memory, so the run [shows nothing about disks or links](../../test/README.md#a-log-of-2-tb).

| Step | Took | Rate | Appends' p99 before; during, in ms | The worst |
|---|--:|---|---|--:|
| Fill 2,000 GB, in 3,454 segments | 1,955 s | 1,023 MB/s | | |
| Scrape | | | 1.6; 1.3 | 6 |
| Destroy a node with 1,616 GB, and repair | 765 s | 91% of the repair rate on all six | 1.4; **3.5** | 330 |
| Retire a node with 1,232 GB | 601 s | 345 to 350 MiB/s each | 1.5; 3.6 | 72 |
| Replay 300 GB beside trims. Of 522 segments, 519 had lost a first machine | 173 s | 1,737 MB/s, or 11 times the peak | 3.7 during | 50 |
| Add a node, and balance | 1,158 s | 203 to 229 MiB/s each | 1.6; **5.4** | 79 |
| Restart each node in turn | 15 s | | 3.9 during | 11 |
| Read the other 1,728 GB, with ten readers | 400 s | 4,319 MB/s | | |

All 1,980,993,873 entries were read where they had been acknowledged. No node passed 0.99 GB of memory, and the fullest ended with 1.05 times the mean of bytes.
A minute after the join, and after the restarts, the busiest node had 1.14 times its share of the sequencers.

## What it leaves open

- The two misses were not traced, nor was the worst append of 330 ms.
- At seven times the peak rate the balancer does not keep up. When the log was full, one node held 1,616 GB and another 173.
