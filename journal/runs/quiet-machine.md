# The headline, many logs, copies and clients at `eb374785`

- **Question.** What do prefetching, convoys, dormant logs and copies give on a machine that runs nothing else?
- **Status.** It is a record. [Performance](../../docs/performance.md) has the present figures.

Each machine was a new virtual one with 32 cores of an AMD EPYC, 128 GiB and one disk, which the nodes and the load shared. Its host had other tenants.

## The headline

    bin/benchmarks -secure -warmup 5s -scale 0.5 -phases calm,swap,kill-seq,freeze-seq headline

The columns are in the order of the runs. Old is `110b5a70`, with the new load generator around its own client library, and new is `eb374785`.
The first two runs were declared beforehand to be the machine's warm-up. Times are in ms, and [the benchmarks](../../test/benchmarks/README.md#the-figures) explain the names.

| | Old, warm-up | New, warm-up | Old | New | Old | New | Old | New |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Calm: `stolen_cores` | 5.17 | 4.95 | 0.25 | 1.88 | 0.03 | 0.04 | 0.68 | 0.05 |
| `rate` | 57,105 | 145,709 | 144,628 | 150,464 | 154,325 | 150,008 | 142,645 | 150,135 |
| `p50` | 2,015 | 510 | 522 | 35.6 | 245 | 20.5 | 393 | 17.9 |
| `p99` | 12,780 | 2,720 | 7,209 | 104 | 926 | 44.5 | 1,507 | 66.6 |
| `worst` | 16,309 | 6,796 | 12,956 | 264 | 1,930 | 101 | 6,126 | 148 |
| `lag_p99` | 13,763 | 4,555 | 7,471 | 113 | 1,475 | 44.8 | 2,261 | 72.7 |
| `node_us` | 246 | 87.1 | 110 | 84.3 | 104 | 85.6 | 114 | 85.0 |
| `load_us` | 151 | 64.5 | 70.2 | 65.0 | 67.8 | 68.7 | 71.7 | 68.5 |
| `node_bytes` | 23,248 | 6,509 | 13,863 | 835 | 14,284 | 834 | 14,513 | 832 |
| Swaps: the highest `worst` | 22,426 | 9,472 | 17,657 | 215 | 1,379 | 131 | 10,089 | 136 |
| The highest `calm` | 21,205 | 12,320 | 17,297 | 213 | 1,473 | 101 | 9,700 | 62.3 |
| Kill: `worst` | 0 | 16,993 | 16,599 | 647 | 18,745 | 243 | 11,765 | 476 |
| `pause` | None | 406 | 366 | 154 | 340 | 62 | 388 | 97 |
| `lag` | 30,046 | 16,838 | 18,578 | 1,597 | 19,191 | 253 | 12,727 | 472 |
| `return` | 0 | 17,297 | 24,169 | 451 | 19,467 | 445 | 13,984 | 311 |
| Freeze: `worst` | 89,205 | 20,423 | 20,207 | 2,640 | 13,525 | 1,915 | 12,042 | 1,893 |
| `pause` | 2,289 | 374 | 501 | 293 | 402 | 147 | 627 | 182 |
| `lag` | 88,627 | 20,290 | 27,894 | 3,027 | 20,102 | 2,486 | 16,981 | 2,077 |
| `return` | 93,716 | 22,175 | 24,553 | 2,989 | 19,904 | 1,715 | 18,847 | 362 |
| Whole: `read_back` | 5,869,818 | 5,815,630 | 5,689,145 | 5,411,151 | 8,352,604 | 5,143,680 | 5,552,588 | 5,114,048 |
| `unacknowledged` | 227,135 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `unasked` | 3 | 0 | 1 | 0 | 0 | 0 | 1 | 0 |
| `node_mib` | 2,656 | 1,714 | 3,234 | 1,799 | 2,483 | 1,710 | 2,568 | 1,529 |

No run had a violation. The old build's warm-up failed, since appends were still unanswered at its end, and its figures for the kill mean nothing.
The old build was saturated in every run, so its figures for events are mostly those of a backlog.

On another such machine, `221c9e05` had a p99 of 44, 93 and 40, a kill of 714, 1,057 and 778, a freeze of 1,869, 2,150 and 1,765, and 92 µs.
So the kill and the CPU look better since then, and the calm p99 and the freeze do not. Those two builds did not run by turns.
