# The figures of 0.3.0

- **Question.** Does the release meet its targets, beside 0.2.1 and two other systems?
- **Answer.** [The manual](../../docs/performance.md) has the tables. This page has what the runs printed, less the figures of allocations and wake-ups.
- **Method.** Each section had a fresh virtual machine with 32 AMD EPYC cores, 128 GiB and one disk, which ran nothing else. Its cases ran by turns, in three rounds. No run is left out.
  0.2.1 is `11c4b1fa`, which is `fcf9d654` with the newer rig's cores. Times are in ms. [The benchmarks](../../test/benchmarks/README.md#the-figures) explain the names.

## One writer, twelve writers and the peers, at `a9b093f0`

The host withheld at most 0.04 cores. No run had a violation, an unanswered append or a handover that nobody asked for.
The peers had 4 s of warm-up at 100,000 a second, and then 6 s at 1,000 and 8 s at 150,000, with default timeouts and [the drivers of earlier runs](release.md). Switchyard's phases were as long.

```text
light       p50=1.30 p99=2.50 worst=6.13 node_cores=2.91
            p50=1.13 p99=2.29 worst=5.36 node_cores=2.46
            p50=1.18 p99=2.29 worst=4.83 node_cores=2.84
Dragonboat  p50=1.84 p99=2.87 worst=8 cores=2.22
            p50=1.77 p99=2.67 worst=8 cores=2.09
            p50=1.66 p99=2.71 worst=8 cores=2.11
Aeron       p50=0.41 p99=0.77 worst=3 cores=15.0
            p50=0.42 p99=0.79 worst=5 cores=15.0
            p50=0.43 p99=0.83 worst=3 cores=15.0

150,000/s   p50=3.15 p99=5.73 worst=11.0 node_cores=4.54 loop_pct=42
            p50=2.69 p99=4.70 worst=10.3 node_cores=4.30 loop_pct=40
            p50=2.70 p99=4.83 worst=8.52 node_cores=4.41 loop_pct=40
Dragonboat  p50=3.23 p99=9.03 worst=15 cores=2.94
            p50=2.92 p99=7.86 worst=16 cores=2.91
            p50=2.77 p99=7.93 worst=16 cores=2.89
Aeron       p50=1.19 p99=2.40 worst=9 cores=14.2
            p50=1.16 p99=3.52 worst=9 cores=14.1
            p50=1.26 p99=2.85 worst=9 cores=14.1

twelve      p50=4.22 p99=7.68 lag_p99=8.51 node_us=45.5 load_us=34.7; swap 22.6/24.0; kill 43.8 lag=47.4; freeze 36.9 lag=71.5 return=15.2
            p50=3.68 p99=6.50 lag_p99=7.07 node_us=42.5 load_us=33.4; swap 17.4/19.7; kill 36.5 lag=41.3; freeze 37.2 lag=39.7 return=41.4
            p50=4.13 p99=7.04 lag_p99=7.78 node_us=44.3 load_us=34.1; swap 22.5/23.5; kill 39.8 lag=41.9; freeze 38.0 lag=73.7 return=19.4
0.2.1       p50=6.72 p99=11.1 lag_p99=11.6 node_us=43.1 load_us=26.6; swap 19.5/20.4; kill 44.3 lag=41.8; freeze 35.0 lag=39.5 return=19.7
            p50=6.78 p99=11.5 lag_p99=11.8 node_us=43.0 load_us=26.7; swap 18.1/20.4; kill 42.3 lag=41.5; freeze 44.3 lag=42.4 return=16.9
            p50=6.91 p99=11.5 lag_p99=11.9 node_us=43.2 load_us=27.0; swap 18.8/19.0; kill 43.3 lag=42.1; freeze 40.1 lag=42.9 return=14.2
```

Three things are worse than in 0.2.1, and none was traced. The writers and readers use a quarter more CPU. A swap cost 4 ms more in two runs. The readers' worst lag in a freeze was 30 ms more in two.

## The highest rate, many logs and full links, at `bab35e25`

No run had a violation or an unanswered append. `7b2e298` ran its own `benchmarks -scale 0.5 flat-out`, which keeps one second of the log where today's keeps two.

```text
max-throughput  rate=374567 p50=47.9 p99=309 node_cores=4.41     7b2e298  rate=274366 p50=86.3 p99=593 cores=2.58
                rate=440669 p50=45.3 p99=295 node_cores=4.77              rate=489118 p50=43.5 p99=169 cores=3.13
                rate=450714 p50=47.6 p99=244 node_cores=5.03              rate=518939 p50=41.6 p99=185 cores=3.50

manylogs  one log p50=3.1 p99=8.2;  1,000 logs p50=110 p99=207 worst=255; created 525/s
          one log p50=2.4 p99=6.0;  1,000 logs p50=81  p99=120 worst=173; created 539/s
          one log p50=2.9 p99=6.1;  1,000 logs p50=107 p99=157 worst=228; created 579/s
0.2.1     one log p50=5.7 p99=10.3; 1,000 logs p50=129 p99=167 worst=280; created 553/s
          one log p50=5.5 p99=8.9;  1,000 logs p50=135 p99=176 worst=318; created 625/s
          one log p50=6.6 p99=12.2; 1,000 logs p50=156 p99=210 worst=343; created 556/s

shaped  steady p50=4.70 p99=45.8 lag_p99=159;  dips p99=94.2 lag_p99=137;           highest=37500; relay 2.13, 106, 37500
        steady p50=4.48 p99=17.4 lag_p99=32.1; dips p99=50.9 lag_p99=258 unasked=1; highest=0;     relay 2.02, 106, 39000
        steady p50=8.45 p99=18.8 lag_p99=32.8; dips p99=97.8 lag_p99=150;           highest=37500; relay 2.02, 101, 39000
```

`highest=0` means that the first step failed, as it had in [three runs of six before](../compression.md). That step offers the rate that had just been followed with a lag of 32 ms.
It came straight after the dips, in which "sequencer n4 was lost" though no node had failed. We did not trace why the readers then fell behind, or see whether they recovered.
A step lasts only 3 s, so a lag of 500 ms lets through a rate some way above what a link carries. That flatters the relay and Switchyard alike: the links are full at 35,300 a second.

## Compression, repair and a late reader, at `60ecade7`

The host withheld at most 0.12 cores, and no run had a violation or an unanswered append. The JSON was `apt-cache dumpavail` of Debian 12, as 63,642 lines. `-size 2 -full 1.7` gives the same links, and starts at 60,000 a second.

```text
JSON        steady p50=4.86 p99=12.1 lag_p99=47.1; highest=114000
            steady p50=4.96 p99=8.51 lag_p99=13.2; highest=123000
            steady p50=5.09 p99=9.15 lag_p99=18.2; highest=123000
retire      calm p50=4.16 p99=6.59; repair_s=17.7 p50=210  p99=2097 worst=2412 unasked=1
            calm p50=3.63 p99=5.50; repair_s=15.6 p50=3.84 p99=877  worst=1059 unasked=1
            calm p50=4.22 p99=7.14; repair_s=13.3 p50=3.84 p99=377  worst=450  unasked=1
far-behind  calm p50=4.48 p99=15.9; gain=11.9 p50=6.34 p99=19.5 worst=29.6
            calm p50=3.62 p99=18.2; gain=12.2 p50=4.03 p99=9.73 worst=21.7
            calm p50=2.61 p99=4.86; gain=12.2 p50=3.17 p99=12.9 worst=36.9
```

Each unasked handover was "replica was lost". The rig of that commit counted a killed holder's replacement as unasked, so these may be the kill itself. That was not checked.
`far-behind` ran in memory, since the disk cannot take 80 GB of new blocks at that rate. `retire` was not tried there, so the disk is only the likely cause of its miss.

## 60,000 clients on their own cores, at `9d1f170b`

The runs are in their order. The host's crowd left after the third.

```text
0.2.1  stolen_cores=10.4 rate=71703  p50=6259 p99=14746 lag_p99=15598 node_us=152  swap 33964/38467; kill 42576; freeze 48117; unasked=2; stopped after 150 s
0.3.0  stolen_cores=13.3 rate=74973  p50=5046 p99=12648 lag_p99=12648 node_us=129  swap 22154/25806; kill 28343; freeze 36013; unasked=2 refused=461687
0.2.1  stolen_cores=10.3 rate=87846  p50=4915 p99=13042 lag_p99=13304 node_us=125  swap 22706/24243; kill 28733; freeze 41000; refused=140036
0.3.0  stolen_cores=0.04 rate=150132 p50=11.8 p99=46.1  lag_p99=52.0  node_us=90.6 swap 105/114; kill 291 pause=105; freeze 2401 lag=3356 pause=159; loop_pct=58
0.2.1  stolen_cores=0.08 rate=150841 p50=16.9 p99=64.0  lag_p99=75.3  node_us=86.9 swap 248/253; kill 1356 pause=157; freeze 1209 lag=2598 pause=244
0.3.0  stolen_cores=0.04 rate=150098 p50=12.9 p99=39.2  lag_p99=43.5  node_us=91.6 swap 95.9/110; kill 455 pause=161; freeze 360 lag=470 pause=77.6; loop_pct=59
```

The starved run of 0.3.0 had no violation. Its unasked handovers were "a handover was left half done", 2.1 s after a swap, and "replica n5 was lost", 5.7 s after the kill.
In the freeze of 2,401 ms the log paused for only 159, and the median then stayed near 400 ms for three seconds. That was not traced.

[The plot](../../docs/handovers.png) is of the last run, whose kill was the median of the three. Its points were rounded to steps of 10%, and begin 11 s before the first swap.
The last peak, of about 600 ms, came after the freeze's window, as the frozen node returned. The table's rows leave out a node's return.

## Outages, and shared cores, at `72a85cea`

The host was crowded throughout: the processors waited for it for 206 to 418 s in each run. Time ran out after these five. The outages ran with `-secure -own-cores -warmup 6s`.

```text
blackout   unsent=1525445 all_answered_s=2.2  drained_s=62.3 worst=66213 unasked=1; failed: "the backlog did not go away"
power-cut  unsent=1292369 all_answered_s=33.6 drained_s=72.7 worst=69686; stopped after 110 s, before the backlog had gone
shared     stolen_cores=5.67 rate=118717 p50=167 p99=3260 node_us=96.7 swap 6129/7019;   kill 12639; freeze 18927; violations=0
0.2.1      stolen_cores=4.77 rate=122887 p50=537 p99=2179 node_us=98.5 swap 10366/10940; kill 15387; freeze 20762; violations=0
blackout   unsent=1099369 all_answered_s=4.1  drained_s=45.4 worst=50029 unasked=1; stopped at its time limit
```

None of the three outages was read back, and their times are lower bounds. That host could not carry the load even when calm, so they do not say what a quiet one does. [An earlier build](../waiting.md#the-blackout-at-full-size) cleared the freeze in 6.6 s, once.
The unasked handovers were "replica n5 dropped out" and "the segment had no fourth copy". `herd` and `more-clients` were not run.

## 60,000 clients on the final build, `7bedff47`

By turns on a quiet host, with `-scale 0.25`. No run had a violation, a refusal, an unanswered append or an unasked handover. These are the manual's figures.

```text
0.2.1  stolen_cores=0.12 p50=17.7 p99=47.1 lag_p99=51.2 node_us=90.2 swap 93.5; kill 573 pause=157;  freeze 4918 lag=6634 pause=499
0.3.0  stolen_cores=0.02 p50=13.0 p99=39.7 lag_p99=43.3 node_us=91.4 swap 96.4; kill 602 pause=95.4; freeze 614  lag=629  pause=245; loop_pct=56
0.2.1  stolen_cores=0.01 p50=14.6 p99=36.4 lag_p99=39.4 node_us=88.4 swap 88.3; kill 371 pause=83.7; freeze 474  lag=1788 pause=149
0.3.0  stolen_cores=0.03 p50=11.0 p99=36.6 lag_p99=39.9 node_us=93.1 swap 113;  kill 683 pause=144;  freeze 838  lag=890  pause=280; loop_pct=60
0.2.1  stolen_cores=0.00 p50=12.3 p99=30.5 lag_p99=35.3 node_us=87.0 swap 76.4; kill 329 pause=127;  freeze 461  lag=1479 pause=148
0.3.0  stolen_cores=0.03 p50=16.6 p99=45.8 lag_p99=50.4 node_us=93.2 swap 81.6; kill 364 pause=119;  freeze 341  lag=354  pause=110; loop_pct=58
```

**This contradicts the earlier comparisons**, in which 0.2.1's p99 was 64 to 94 ms. Here it is 31 to 47, while 0.3.0's is where it has been, at 34 to 48.
So the gain that they showed depends on the host. A guess is that those hosts had slower disks, which cost 0.2.1 three syncs and this release one. The disks were not measured.
What held in every pair here is that the readers recover sooner from a second fault, and that the nodes use 1 to 7% more processor time.

The outages, the herd and 130,000 clients then ran on that build. `waited` is for the host's processors, in all.

```text
blackout   waited=120s unsent=1071704 all_answered_s=2.3 drained_s=62.4 drain_rate=172393 worst=66184; read_back=17553876 violations=0; failed: "the backlog did not go away"
in memory  waited=27s  unsent=1091093 all_answered_s=2.6 drained_s=62.7 drain_rate=227146 worst=67289; read_back=17687325 violations=0; unasked: "the loglet failed"; failed likewise
in memory  waited=3s   unsent=0 all_answered_s=1.8 drained_s=8.1 drain_rate=387399 worst=10533 readers_level_s=16.8; read_back=7041973 violations=0
130,000    waited=3s   rate=95983 p50=1028 p99=1712; swap 5079; kill 7936; freeze 12343 return=16544; read_back=5874782 violations=0
power-cut  waited=3s   unsent=0 all_answered_s=22.7 drained_s=22.7 worst=23321 readers_level_s=30.9; read_back=9744010 violations=0
herd       waited=58s  rate=74348 p50=160 p99=408; swap 309/639; kill 964; read_back=2056780 violations=0
```

**The blackout has two outcomes, and what decides between them is not traced.** The disk was suspected, but one of two runs in memory failed too.
The run that drained had the quietest host, and served 387,000 a second meanwhile. Those that did not served 172,000 and 227,000, and each was the first run on its machine.
