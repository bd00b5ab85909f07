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

The blackout was not run on this build.

## Many logs

The runs from here on shared a second machine, in this order: 10,000 logs, the copies, the clients, and 3,000 logs. In place of a warm-up, 60 GiB of its memory were touched first.

    bin/manylogs -logs 10000 -rate 5000 -node-flags '--cores 5' -steps idle,wake,scrape,kill,kill-all

     23.5s create_per_s=435 create_p99_ms=159
     28.0s   half_served_ms=2247 all_served_ms=4490
     83.1s idle: cpu_pct=4.2 resident_mb=729
     89.0s wake: p50_ms=20.8 p99_ms=60.8 worst_ms=89
     99.2s scrape: n4 sequences 2005 logs
    104.9s   /v1/status: p50_ms=322 worst_ms=695
    105.1s   /metrics: p50_ms=98 worst_ms=336
    105.4s   healthy_s=6.2 handovers=0 p50_ms=19 p99_ms=155 worst_ms=218
    115.8s kill: n4 sequences 2005 logs
    176.2s   half_served_ms=16405 all_served_ms=60339
    287.2s   healthy_s=171.4 handovers=10423 p50_ms=157 p99_ms=8737 worst_ms=25610
    297.6s kill-all: n1 sequences 2790 logs
    362.3s   half_served_ms=30519 all_served_ms=64498

**A limit of 380 s ended that run before the cluster was healthy again, so nothing was read back.** Until then it had printed no failed append and no wrong answer.
The machine's cores ran for 3,484 s and waited 3,169 s for the host's, so the host withheld eight on average. How much of the misses that explains is not known.
An earlier run with `-steps targets` did not end in 450 s either, and its output was lost. In each run below, the cores waited under 2 s.

    bin/manylogs -logs 3000 -rate 5000 -node-flags '--cores 5' -steps kill,kill-all

      6.0s create_per_s=540 create_p99_ms=113
      6.8s   half_served_ms=564 all_served_ms=798
     16.9s kill: n1 sequences 603 logs
     18.9s   half_served_ms=840 all_served_ms=1975
     31.1s   healthy_s=14.1 handovers=2412 p50_ms=18 p99_ms=436 worst_ms=1054
     41.2s kill-all: n2 sequences 763 logs
     51.0s   half_served_ms=4478 all_served_ms=9663
     56.8s   healthy_s=15.6 handovers=3000 p50_ms=21 p99_ms=8391 worst_ms=9737
     58.9s read_back=259029 read_s=2.1
     77.6s failed=0 wrong=0 result="ok"

## Copies

Each run had 1,500,000 entries. `-rtt` delays only the standby's copier and the last fork, so the other rows are two runs of the same thing.
A cell has the entries a second, the command's CPU for each, and its peak memory.

| `bin/copyrates -duration 10s` | Alone | With `-rtt 70ms` |
|---|---|---|
| The standby's lag in entries: median, highest | 887, 1,622 | 11,532, 41,589 |
| Read | 1,245,028 | 1,272,582 |
| Backup | 798,867; 4.3 µs; 698 MiB | 729,427; 4.6 µs; 660 MiB |
| Restore | 487,802; 2.1 µs; 403 MiB | 606,446; 2.4 µs; 441 MiB |
| Fork | 297,284; 2.0 µs; 386 MiB | 334,580; 2.3 µs; 385 MiB |
| Fork over the round trip | | 270,808 |

## Clients

`bin/interfaces -rows 'Python|HTTP|Command' -v` gave these medians and ranges of three runs. [Go and Rust](../rust-client.md) ran on another such machine, at `795fad81`.

| Entries a second | Lone, 100 B | Lone, 64 KiB | Pipelined, 100 B | Pipelined, 64 KiB | Read, 100 B | Read, 64 KiB |
|---|--:|--:|--:|--:|--:|--:|
| Python, asyncio | 616 (612 to 654) | 490 (437 to 518) | 157901 (151570 to 159994) | 7086 (6634 to 7117) | 370233 (295475 to 565726) | 2448 (2416 to 2710) |
| Python, blocking | 526 (511 to 550) | 435 (420 to 453) | 80911 (79481 to 82455) | 5352 (5224 to 5506) | 457897 (412474 to 478474) | 4977 (4776 to 5248) |
| HTTP | 672 (565 to 701) | 468 (467 to 475) | 846106 (823746 to 850790) | 1597 (1578 to 1634) | 244544 (240673 to 251711) | 1245 (1204 to 1337) |
| Command line | 23 (22 to 23) | 23 (22 to 24) | 668851 (619320 to 679037) | 4929 (4604 to 5112) | 3376646 (2670106 to 3800700) | 7228 (5495 to 7433) |

## Other systems, beside `785199e`

These runs are at 150,000 appends a second, and of an earlier build whose rule for a commit was a bare majority.

| One writer and no readers, by turns | Switchyard | The first baseline, `a836454` | Dragonboat | Aeron, spinning | Kafka, synced |
|---|---|---|---|---|---|
| p50 | 2.7, 2.8, 2.6 | 3.0, 2.9, 3.4 | 3.3, 3.2, 3.5 | 1.1, 1.3, 1.2 | 85, 31, 20 |
| p99 | 4.5, 4.7, 4.4 | 5.6, 5.4, 6.1 | 8.5, 8.1, 8.8 | 3.1, 4.2, 2.8 | 358, 253, 97 |
| The servers' cores | 4.5, 4.5, 4.5 | 3.6, 4.0, 3.4 | 2.9, 3.0, 2.9 | 14, 14, 14 | 1.3, 1.3, 1.3 |
| The worst latency with the leader killed | 22, 22, 25 | 65, 34, 29 | 143, 102, 232 | 441, 436, 470 | 1,314, 3,409, 1,162 |

That table is of another such machine. The others had three nodes, default timeouts for the steady load and short ones for the kill, and were not read back.
[An earlier comparison](release.md) has their settings, and saw Dragonboat and Kafka do better on another machine.
