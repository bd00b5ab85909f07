# Thirty kills at peak

- **Question.** What does the sequencer's death cost 60,000 TLS clients at peak, over enough kills to tell a change from noise? And where does that time go?
- **Answer.** The median kill's worst append took 396 ms, against 578 in `94f429be`. Two of 30 took over a second, against six of 20. **The targets of 200 ms and 500 ms are missed, and so are a calm p99 of 25 ms and no unasked handovers.** The worst kill was no better, at 16 s against 10.
- **Build.** "New" is `7ffcad53`, but for the order of its commits. It has [the spares' yielding](../going-back.md#yielding).

## The method

    bin/benchmarks -binary BUILD -v -secure -own-cores -warmup 3s kills

A fresh virtual machine with 32 AMD EPYC cores and one disk ran nothing else. Each node in turn became the sequencer, and was killed 1.5 s later and started again after two more. The next kill waited until the clients had nearly stopped dialling.
The sequencer has four cores, each other node two, and the load processes share twelve. That is no gain of Switchyard's: [earlier runs](figures-of-0.3.0.md) gave a node 1.75. Both builds had the same rig, each with its own client. Times are in ms.

## By turns

| Build | The worst append in each kill | Median pause | Calm p50; p99; the readers' p99 | Nodes' µs | The worst until the dials end | Unasked |
|---|---|--:|---|--:|--:|--:|
| `94f429be`, on a host that withheld four cores | 5,502 1,919 37,201 2,488 15,235 29,376 51,560 7,381 18,523 33,158 | 264 | 1,245; 16,777; 16,908 | 72 | 55,975 | 1 |
| New | 425 435 326 518 618 401 302 537 341 338 | 102 | 11; 32; 36 | 97 | 1,893 | 1 |
| `94f429be` | 365 559 812 597 9,954 431 450 717 2,093 2,654 | 130 | 14; 34; 37 | 90 | 9,955 | 0 |
| New | 303 262 418 **15,965** 3,387 219 450 627 469 588 | 119 | 10; 43; 49 | 100 | 17,629 | 1 |
| `94f429be` | 263 341 541 300 226 796 522 1,371 4,076 2,215 | 95 | 14; 38; 40 | 90 | 5,274 | 0 |
| New | 333 354 338 289 150 337 390 840 304 438 | 91 | 8; 40; 42 | 98 | 840 | 1 |

The first row is left out of the answer. No run had a violation or an unanswered append.

- **The gain is largest in a run's later kills**, which no longer meet [overfull nodes](../going-back.md). The first four kills of a run have a median of 453 in `94f429be`, and 346 in the new build. These runs cannot tell the other changes' gains apart, nor from those of [the fourth copy](../fourth-copy.md), which `94f429be` lacks: [another page](../kills-at-peak.md) has each by itself.
- **The calm p99 and the readers' lag are no better, and perhaps worse.** The p50 is a third lower. In the two slower calm periods of the new build, 500 clients a second were connecting, probably as they [left the sequencer's node](../waiting.md#light-clients-leave-the-sequencers-node).
- **The three unasked handovers were not traced.** A replica "was lost" 9.7 s after a kill, and one "dropped out" after 6.0 s. The sequencer "was lost" 19.7 s after a kill, and appends were already waiting 14 s when the next kill came: that is the 15,965. Whether that verdict was the cause or an effect is not known.
  Going back and [the detector's shorter memory](../kills-at-peak.md#a-recovery-made-the-next-loss-go-unnoticed) are both new, and either may have a part.

## Where the time goes

Three more runs of the new build had `-stages`, and counters in each node. They had no unasked handover. Their 30 kills had a median of 387 and a worst of 1,250, and their calm p99 was 35, 25 and 48.

The limit is [a bare program](where-the-time-goes-on-one-machine.md) on such a machine: a p50 of 3 ms, a p99 of 5, and about 65 for a kill. Each cell is the mean time to reach a stage. The first column is one run of `378d6628` on another machine, with 1.75 cores for a node.

| Stage | Before, calm: all; the slowest 1% | Calm: all | The slowest 1% | The slowest 1% of a median kill |
|---|--:|--:|--:|--:|
| The client has sent it | 0.8; 5 | 0.9, 0.7, 1.0 | 3, 2, 4 | 44, 41, 55 |
| A gateway has it | 2.4; 26 | 0.7, 0.6, 0.8 | 4, 8, 15 | 3, 3, 1 |
| The sequencer has it | 1.8; 11 | 1.1, 0.9, 1.4 | 5, 10, 15 | 8, 12, 15 |
| Cut | 1.0; 1 | 1.0, 0.6, 0.8 | 1, 0, 1 | 43, 26, 46 |
| Committed | 9.2; 17 | **6.6, 5.5, 8.1** | **18, 11, 16** | 42, 31, 43 |
| The gateway has the answer | 1.7; 5 | 1.2, 0.9, 1.4 | 3, 5, 8 | 9, 10, 24 |
| The caller has it | 3.0; 15 | 1.9, 1.5, 2.3 | 5, 10, 14 | 64, 69, 27 |
| **In all** | **20; 80** | **14, 11, 16** | **40, 47, 73** | **213, 193, 211** |

When calm the nodes compute on 15 cores of their 20 and the load on 10 of its 12. The nodes' threads wait 0.8 µs for a core for each µs that they run. A sync takes 1 to 2 ms. The times by which half and 90% of the gateways had drained were not measured.

**Why the last were last.** These are the worst seconds of each traced run, up to the end of the dials.

| The worst | When | What the nodes did | So it was |
|---|---|---|---|
| 1,881 | 5.4 s after a kill | Commits took 6 ms, and the nodes were offered only 122,000 to 131,000 a second. Clients dialled 2,400 times a second | Probably the load processes, busy with handshakes |
| 1,250 | 2.0 s after a kill | Commits took 8 ms, with 2,300 dials a second. The slowest appends were offered to the client 851 ms late | The same, and measured |
| 4,212 | 9.1 s after a kill | Syncs took 7 to 30 ms on every replica, and commits 87 to 146. No node's cores were full. The sequencer relayed, as for a full link | The one disk, which all the nodes share. Why it relayed was not traced |

## Twelve writers, and a light load

`dd74e491` ran by turns with `94f429be` on another such machine: `bin/benchmarks -warmup 5s twelve`, and `-scale 0.2 -phases calm light`. [The manual](../../docs/performance.md#twelve-writers) has the first.
The light load's p99 was 2.7, 2.7 and 2.1 ms, against 6.7, 6.7 and 7.2. The twelve writers' own processes take a quarter more processor time than in `94f429be`, which was not traced.

## 120,000 clients still collapse

At the same total rate their p50 is 1.6 s and their p99 9.4 s. The sequencer's window is full, commits take 110 to 120 ms, and four or five cores are idle. A smaller run with the data in memory did the same, so the disk is not the cause.
**It was not traced, and has no test**, since it has shown only on a whole machine. One guess is untested: `-own-cores` gives each of so many nodes a single core, which may be too little for a replica that also has clients.

## Not measured

- This build without `-own-cores`, and on separate machines.
- Whether `94f429be` is slower than `fcf9d654` on a full machine.
- The recorder under this load. The load read back and checked each run's 27 to 38 million entries.
