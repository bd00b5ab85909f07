# The baseline

- **Question.** How fast was the first version that worked from end to end?
- **Answer.** It held 150,000 appends a second through 25 swaps, and a frozen sequencer cost about 160 ms.
- **Status.** It is the reference for later figures. [Performance](../../docs/performance.md) has the present ones.
- **Commits.** The baseline is `a836454`. It is compared with `006b290`.

`a836454` is the first commit at which the log worked from end to end. Later versions are measured against it.

It ran its own `benchmarks`, shortened with `-scale`, three times in alternation with `006b290`, on an otherwise idle 32-core virtual
machine. Entries are 1 KB, three copies, synced on a majority; each run read back what it wrote, and none found a fault.
Times are in milliseconds, and every run is listed.

| | Baseline | `006b290` |
|---|---|---|
| **150,000/s through 25 swaps**: thousands a second | 150, 150, 150 | 150, 150, 150 |
| worst latency in the median swap | 12.5, 17.9, 14.6 | 11.7, 15.3, 13.8 |
| worst latency in any | 74, 126, 129 | 74, 75, 25 |
| **What the `etcd` loglet holds**, for 3 s: thousands a second | 39, 83, 83 | 64, 76, 89 |
| at 15,000/s, the worse of two swaps to `etcd` | 53, 27, 101 | 18, 18, 108 |
| and of two back to `quorum` | 25, 30, 26 | 23, 92, 20 |
| 150,000/s with 12 readers, 10 s: p50 | 4.2, 4.9, 5.0 | 3.1, 4.7, 3.8 |
| p99 | 113, 8.5, 9.4 | 5.1, 9.1, 6.6 |
| p99.9 | 144, 12.2, 13.3 | 7.4, 14.5, 10.4 |
| readers' lag, p99 | 125, 12.1, 12.4 | 6.5, 11.6, 8.7 |
| 1,000/s, 5 s: p50 | 1.0, 1.7, 1.6 | 1.3, 1.7, 1.6 |
| 150,000/s without readers, 5 s: cores | 2.7, 2.8, 2.8 | 2.2, 2.5, 2.5 |
| Maximum throughput, 6 s: thousands a second | 782, 610, 646 | 581, 613, 616 |
| cores | 7.7, 7.4, 7.2 | 4.1, 5.5, 5.4 |
| With one machine down, 6 s: thousands a second | 713, 629, 620 | 698, 639, 651 |
| 100,000 tail checks a second beside peak, 3 s: p99 | 23, 44, 87 | 25, 69, 48 |
| The sequencer's node killed, the worst of 3 | 36, 53, 41 | 38, 55, 49 |
| frozen, the worst of 3 | 155, 164, 162 | 154, 161, 162 |

The baseline was already close. What came after it uses less CPU and has fewer long stalls; it is no faster at its maximum, and a
little slower to recover from a kill. Both slowed down after the first round, as the host grew busier: in the second, the virtual
CPUs waited 8 s for the host during the baseline's three minutes and 31 s during the other's, against 1 to 2.4 s in the other rounds.

[Performance](../../docs/performance.md) has the peers from the same series of runs, and longer runs of a later commit.
