# Connections that are in no cache

- **Question.** [The headline](headline-bottleneck.md) fills the machine, and the nodes' user space costs three times the bare program's. What can be taken off?
- **Answer.** Waits for memory, and wake-ups. Prefetching, huge pages and one round for reading and answering each save 3 to 4 µs of an append.
- **Status.** Those stand, but [a poller no longer rests between its rounds](no-rests.md). The targets of 70 µs and a p99 of 25 ms are still missed, and the next limit is the sequencer's loop.
- **Commits.** `a182c2ba`, `5f97baba`, `36125765` and `4d27b415`.

## The problem

A profile had some twenty tiny functions at 0.4 to 0.8 µs an append each. Every one is the first to touch some object of a connection: the TLS state, a cipher and its wrapper, the stream, its account.
A small C program that reads 2 GiB at random, on a busy virtual machine, showed what such a touch costs.

| One read, in ns | Small pages | Huge pages |
|---|--:|--:|
| Each address depends on the last read | 569 | 349 |
| The addresses are known beforehand | 55 | 21 |

So a chain of twenty objects takes 11 µs, and the same objects fetched together should take about one.

## Each change's own gain

Hosts differ by more than these changes do. So a scratch build switched each on and off within one run, for three seconds at a time, with 60,000 TLS clients, twelve readers and nine nodes on 32 cores.
The rate was below the peak, so that no backlog passed from one variant to the next. Times are in ms, and CPU in µs for an append. **Each figure is one such period.**

| At 130,000 a second | p50 | p99 | The nodes' CPU |
|---|--:|--:|--:|
| Unchanged | 22.3 | 49 | 101 |
| Prefetching | 18.0 | 42 | 98.7 |
| Rounds and submissions 1 ms apart | 21.2 | 89, with two collections | 98.2 |
| Both | 17.9, and 21.4 under the profiler | 41, 50 | 94.3, 99.1 |
| Prefetching and huge pages | 13.6 | 29 | 95.9 |
| Rounds and huge pages | 16.1 | 34 | 95.8 |
| All three | 13.2, 13.5 | 27, 31 | 91.8, 91.8 |

The load's CPU rose from 76 to 84 meanwhile, since quicker answers make smaller requests. Huge pages could not be switched off again, so a drift of the host would count towards them.
The prefetches themselves took 3.4 µs before huge pages, so a smaller connection would still gain.

| At 110,000 a second, without prefetching | p50 | The nodes' CPU | Kept |
|---|--:|--:|---|
| Unchanged: four threads for each node | 13.4, 14.9 | 119, 121 | |
| A poller's rounds 1 ms apart, and answers wait for them | 12.6 | 114 | Yes |
| Submissions 1 ms apart | 11.7 | 116 | No: with eight threads it saved nothing, and it would delay a few heavy writers too |
| Batches 1.5 ms apart | 12.2 | 119 | No |
| Those three | 11.6 | 111 | |
| Those three, and three threads | 11.9, 11.6 | 106, 108 | No: not tried at the peak, where the sequencer needs more |
| Unchanged, but eight threads | 14.2 | 127 | |
| That, with time slices of 0.1 ms for the nodes alone | 18.0, 15.1 | 126, 127 | No |

At 130,000, two threads saved 11 µs but raised the p50 from 18 to 30. Heartbeats 12 ms apart saved nothing. Nor did prefetching the entries while a batch is encoded, in a benchmark of that alone.

The price of the rounds is up to 1 ms on a request and 1 ms on its answer, for a poller with 2,000 connections. One with fewer than 300 never rests.

## At the peak

`4d27b415` ran by turns with the same build less the four commits, at 150,000 a second, only twice each. The nodes save about 7 µs. **A gain in latency is not shown**: the better old run is as good as the new ones.

| | p50 | p99 | The worst in a kill | The nodes' CPU | Bytes allocated | Stolen cores |
|---|---|---|---|---|---|---|
| Before | 66, 27.5 | 193, 62 | 1,858, 804 | 97.7, 92.9 | 6,267, 756 | 0.25, 0.1 |
| After | 23.4, 27.8 | 54, 71 | 596, 1,096 | 85.6, 87.0 | 846, 866 | 0.11, 0.34 |

## Huge pages

To ask for them before the heap is touched would be simpler. But the C program took three times as long to touch huge pages for the first time, which is 5 ms for each, and a node would pay that on its loop.
So a goroutine joins memory that is resident already, and only on a node with thousands of connections. A first version joined everything, 2 ms apart, and on a new machine that was overloaded already the p99 rose to 8 s meanwhile.
The one that stands touches each huge page beforehand, and rests fifteen times as long as it works. The table's gain is the first version's, on a machine whose memory had been touched.

## The idle cores

Seven cores are idle while twenty threads wait, at 110,000 a second as at 150,000, and in every variant but those with fewer threads. Each core is idle for about a quarter of the time, so none is held back.
The guest's kernel starts with `sched_vcpu_pack=15`, which by its name wakes threads on cores that are running already. That setting was left alone, so it remains a guess.

## The sequencer's loop

Of 19 ms at 130,000 a second, 14 pass between the gateway's submission and its answer. Two runs met hosts that withheld 3 to 9 cores. They say nothing of any variant, but they show what gives way first.
The sequencer's loop was busy for 52 to 97% of the time, and the replicas' for 22 to 56%. Its turns took 11 to 36 ms, and each step of a commit waits for one.
A commit then takes 100 ms, in which the window of 12 MiB carries only 120 MB a second.

One of those steps is gone. A large frame now goes to its link at once, and not after the turn: it waited 6 to 13 ms in the first of those runs, and 0.6 to 2 in the second.

A third run, with 1 to 7 cores withheld, kept up with the load, and still had that loop 83 to 93% busy. One replica was so often late that the sequencer made two calls for witnesses with each batch.
Five variants were lost in that run's noise: the loop's own follow-up work before new posts, a poster that keeps the loop for only 0.15 ms, flushes away from the loop, more threads for the sequencer alone, and 30 ms of patience before the witnesses.

At large batches an append still takes 4.4 µs of that loop. Deciding and encoding are 1.7, and moving the deduplication table 1.1. To encode away from the loop, and to update a writer once and not twice, are what is left to try.

## Also seen, and not fixed

- Followers that fall over a second behind can keep the machine full. The nodes then allocate 7 KB an append: replies to reads never go back to the pool, and each read of the disk has a new buffer.
- From 0.2 s after a kill, the handshakes of new spares took 2 to 3 of the nodes' cores. The 6,700 streams that moved took only 0.1 s of one core.
- A calm append still allocates about 850 bytes.
