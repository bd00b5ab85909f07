# What the witnessed rule costs

- **Question.** New logs have [the `witnessed` rule again](../bugs/fast-rule-by-default.md). What does a user of the defaults pay, against 0.2.0 and its `fast` rule?
- **Answer.** The p50 is 1.7 to 2.2 times as high at peak, and three times at 1,000 appends a second, where the nodes use twice the cores. Failovers differ less than the runs do. One run of three failed to clear a blackout's backlog within a minute.
- **Status.** It is a record. The builds differ by many other fixes too, and the new one was not run under `fast`, so the rule's own share is not known.
- **Commits.** `501eed3c`, and 0.2.0 at `a9582569`.

Each build ran three times, by turns and 0.2.0 first, after `make build rigs`. They have the same load generator. The first table is from one otherwise idle virtual machine with 32 cores of an AMD EPYC and 128 GiB, and the others are from a second.
Every run is listed, and times are in milliseconds. None had a violation or an unacknowledged append. The withheld cores are those of the calm phase.

## The headline

`bin/benchmarks -secure -warmup 5s -scale 0.5 -phases calm,swap,kill-seq,freeze-seq headline`

| | `501eed3c` (`witnessed`) | 0.2.0 (`fast`) |
|---|---|---|
| The cores that the host withheld | 0.36, 0.2, 0.03 | 0.14, 0.05, 0.03 |
| Seconds that all cores together waited for the host, in a run of 65 to 73 s | 8.7, 7.4, 1.5 | 11.7, 15.3, 2.3 |
| Calm: p50 | 23.3, 22.3, 19.7 | 15.3, 12.9, 10.9 |
| Calm: p99; the worst | 52.5, 51.7, 42.8; 133, 137, 94.8 | 78.8, 33.3, 30.3; 218, 81.4, 77.4 |
| The readers' p99 lag | 54.8, 56.3, 46.1 | 84.5, 35.3, 32.3 |
| CPU for an append, in µs: the nodes'; the load's | 91.2, 92, 91.5; 67.4, 67.5, 68.2 | 88.1, 86.2, 84.7; 69.5, 71.5, 72 |
| The nodes' bytes allocated for an append | 628, 657, 707 | 543, 500, 472 |
| Three swaps: the median worst append; the highest | 131, 113, 82; 178, 120, 109 | 78.4, 100, 71; 108, 129, 90.4 |
| Killed: the worst append; the pause | 386, 344, 391; 118, 111, 88.8 | 515, 371, 228; 126, 121, 73.4 |
| Killed: the readers' worst lag; the worst append as the node returns | 630, 432, 1,042; 279, 449, 254 | 590, 353, 264; 356, 337, 123 |
| Frozen: the worst append; the pause | 745, 1,409, 539; 189, 131, 188 | 2,546, 734, 378; 275, 210, 113 |
| Frozen: the readers' worst lag; the worst append as the node returns | 1,554, 2,030, 793; 413, 799, 247 | 3,031, 1,727, 371; 845, 429, 164 |
| Handovers that nobody asked for | 0, 0, 0 | 0, 0, 0 |

Only the third round had a quiet host, so distrust the tails of the first two. In that round the new build was the slower in both faults. The rise in allocation was not traced.

## A blackout

The command is the same, with `-phases calm,blackout`. On this machine each run had all five cases, and took 192 to 246 s. In that time the cores waited for the host for 12.8, 5.6 and 15.4 s under the new build, and 6.3, 16.4 and 3.8 s under 0.2.0.

| | `501eed3c` (`witnessed`) | 0.2.0 (`fast`) |
|---|---|---|
| The cores that the host withheld | 0.15, 0.03, 0.19 | 0.12, 0.09, 0.03 |
| Calm: p50; p99 | 31.1, 19.3, 25.1; 126, 39.9, 70.1 | 13.2, 13.4, 10.9; 31.2, 32, 34.8 |
| The readers' p99 lag | 136, 47.1, 82.4 | 33, 34.8, 36.4 |
| Seconds until every client has an answer | 5.2, 2.4, 2.8 | 2.8, 2.7, 2.1 |
| Seconds until the backlog is gone | **Over 65**, 41.3, 31.7 | 41.5, 18.5, 34.5 |
| The rate meanwhile, in thousands a second | 204, 215, 242 | 226, 273, 223 |
| The worst append, in seconds | 47.5, 32.9, 34.4 | 38.0, 19.3, 36.6 |
| Appends that were not sent, because their writer's buffer was full | 332,005, 38, 883 | 3,271, 0, 4,070 |

**The new build's first run failed**, with "the backlog did not go away". It was not repeated or traced. [An earlier build with witnesses](cost-of-the-fixes.md) failed in the same way.
0.2.0 also took far longer here than the 11 to 16 s that it published, and had a lower highest rate. The cause of that was not found.

## Few writers

The host withheld at most 0.02 cores. The arguments are those of `bin/benchmarks`.

| | `501eed3c` (`witnessed`) | 0.2.0 (`fast`) |
|---|---|---|
| `twelve`: p50; p99 | 6.98, 6.62, 6.24; 12.4, 11.6, 9.92 | 3.9, 4.03, 3.49; 7.17, 7.23, 5.92 |
| The readers' p99 lag; the nodes' cores | 13.3, 12.2, 10.3; 6.67, 6.37, 6.37 | 8.16, 7.68, 6.37; 5.88, 5.69, 5.81 |
| Three swaps: the median worst append; the highest | 21.1, 21.1, 18.9; 21.4, 21.4, 23.3 | 24.8, 11.3, 11.6; 25.5, 17, 13.7 |
| Killed: the worst append; the pause | 35.2, 36.3, 46; 22.3, 24.7, 24.9 | 63.1, 42.3, 34.3; 46, 25.8, 20.9 |
| Frozen: the worst append; the pause | 38.4, 38.3, 39.4; 21.3, 22.9, 22.2 | 58.4, 44, 36.6; 36.9, 25.9, 23.9 |
| `-scale 0.5 -phases calm light`: p50; p99 | 3.84, 3.54, 3.39; 6.4, 6.34, 5.7 | 1.14, 1.13, 0.98; 23.4, 2.17, 1.94 |
| The nodes' cores | 4.66, 4.45, 4.3 | 2.15, 2.12, 1.97 |
| `-scale 0.05 -readers 0 calm`: p50; p99 | 5.66, 5.98, 5.63; 8.9, 9.6, 9.79 | 2.66, 2.51, 2.58; 4.89, 4.29, 4.74 |
| The nodes' cores | 5.41, 5.31, 5.17 | 3.74, 3.91, 3.76 |
| `-scale 0.2 max-throughput`: thousands a second | 275, 326, 402 | 282, 446, 461 |
| Its p50; p99 | 71.2, 90.6, 50.2; 332, 214, 303 | 44.5, 44.3, 50.7; 852, 212, 196 |

The new build's first run of `max-throughput` had the only handover that nobody had asked for: "replica n4 dropped out".

## The figures that these replace

0.2.0 published these, of `53b7fd61` under `fast`, and of the release before it. They ran by turns with the same load generator, on another such machine. This is the headline:

| | `110b5a70` | 0.2.0 | A bare program | Target |
|---|---|---|---|---|
| Calm: p50 | 3,359, 195, 354 | 14, 16, 13 | 2.9, 2.9, 3.1 | |
| Calm: p99 | 11,403, 696, 995 | **35, 50, 29** | 4.0, 4.0, 4.2 | 25 |
| The readers' p99 lag | 12,255, 1,229, 2,245 | **37, 52, 32** | 4.8, 4.7, 74 | 25 |
| The worst append in three swaps | 21,099, 825, 2,826 | **111, 380, 107** | | Calm + 15 |
| The worst when the sequencer is killed | 24,127, 2,396, 5,829 | **1,574, 626, 490** | 60, 63, 57 | 150 |
| The worst when the next is frozen, 6 to 9 s later | 34,525, 5,667, 11,929 | **807, 830, 630** | | 150 |
| The nodes' CPU for an append, in µs | 137, 107, 107 | **87, 87, 87** | 42, 40, 46 | 70 |
| The nodes' bytes allocated for an append | 15,129, 13,877, 14,065 | 469, 481, 474 | | 500 |
| Handovers that nobody asked for | 4, 0, 0 | 0, 0, 0 | | 0 |
| With `-lean bin/lean`: calm p99 | | **31, 22, 36** | | 10 |
| The same: killed; then frozen | | **220, 409, 253; 2,098, 2,088, 2,204** | | 100 |
| With `-phases calm,blackout`: seconds to clear the backlog after all nodes freeze for 5 s | | 11.3, 11.2, **16.2** | | 15 |

`110b5a70` was saturated here. Under its own, older load generator its p99 was 272 to 350, and a kill cost 814 to 2,084.

This is one writer. The host withheld up to twelve cores in the first round, and at times up to seven in the third.

| | 0.2.0 | `110b5a70` |
|---|---|---|
| 1,000 a second: p50 | **1.9**, 1.0, **1.1** | 5.5, 3.6, 4.5 |
| The same: the servers' cores | **2.6**, 1.9, 2.0 | 5.2, 4.7, 4.7 |
| 150,000 a second: p50 | **25**, 3.0, 2.5 | 381, 6.4, 6.1 |
| The same: p99 | **65, 5.8**, 4.6 | 578, 11, 11 |
| The same: the servers' cores | 3.4, 3.9, 3.6 | 4.3, 5.8, 5.9 |

These are `twelve` and `max-throughput`. The README quoted the second round.

| | `110b5a70` | 0.2.0 | Target |
|---|---|---|---|
| The cores that the host withheld | 7.7, 0.9, 6.7 | 12, 0.02, 3.3 | |
| p50 | 18, 8.8, 16 | 20, 3.7, 7.1 | |
| p99 | 28, 15, 52 | **80, 7.6, 17** | 7 |
| The worst append in three swaps | 428, 28, 49 | **19**, 11, 13 | 15 |
| The worst when the sequencer is killed | 103, 35, 65 | **122, 43, 48** | 30 |
| The worst when it is frozen | 125, 33, 186 | **139, 47, 72** | 30 |
| The highest rate, in thousands a second | 558, 702, 586 | **454, 695**, 657 | No less than `110b5a70` |
