# Why a put is not visible on all twelve replicas in 15 ms

- **Question.** At Kestrel's peak on one machine, where does the time go until the last replica has a put?
- **Answer.** Mostly to the replicas' garbage collections, on a machine with no core to spare. The target is missed.
- **Status.** The target has since been withdrawn.
- **Commits.** `e2238b6`. The builds compared are `7b2e298` and `d3e064d`.

## What was measured

Two runs of `make kestrel`'s peak, after a shortened start, on a 32-core virtual machine whose host kept its cores waiting for 169 and 271 s in all. Apart from one stretch of 61,000, they carried 111,000 to 128,000 puts a second of the 150,000.
So the figures are of an overloaded machine, and cannot be set beside the 86 ms in [the database's page](../configdb.md). In the second run each probe was matched with what the replicas were doing. Its three stretches of 14 s gave:

| A probe, in ms | p50 | p99 |
|---|---|---|
| Visible on the first replica | 11 to 12 | 33 to 53 |
| On half of them | 17 to 18 | 47 to 67 |
| On all | 53 to 86 | 393 to 549 |
| Over 15 ms, and the last replica was collecting (two in five) | 124 to 196 | 401 to 599 |
| Over 15 ms, and it was not | 39 to 52 | 185 to 501 |

- **Even the first replica misses the target**, so nothing in the database alone can meet it on such a machine.
- **A collection takes 300 to 700 ms and comes every 5 s**, for a live heap of 900 MB and 40 MB of stacks. So one of the twelve is collecting most of the time, and falls behind while it does.
- **Applying is not the limit.** It took a third of a core, gRPC's calls and system calls about as much, and the collector a seventh.

## Beside the earlier build

`7b2e298` and `d3e064d` ran by turns, twice each, with `--phase 5s`, and were stopped after the first peak. Latencies are p50 / p99 in milliseconds.

| Build | The host kept the cores waiting | Visible on all at 30,000 puts/s | Puts/s carried at peak | Visible on all at peak |
|---|--:|---|--:|---|
| `7b2e298` | 296 s | 21 / 225 | 68,000 | 262 / 444 |
| `d3e064d` | 39 s | 8.0 / 178 | 102,000 | 65 / 297 |
| `7b2e298` | 2 s | 5.1 / 22 | 129,000 | 94 / 216 |
| `d3e064d` | 33 s | 6.9 / 36 | 116,000 | 51 / 367 |

Neither build carried the peak in so short a run, and the earlier one did not repeat its 86 ms even on a quiet host. The later one never had a quiet host, so a regression is neither shown nor ruled out.

## What was tried

- **Waking the watches of a popular key a few at a time.** One put can wake 7,500 of the services, which is a second of work for the machine. With 12 or 6 streams woken a millisecond in each replica, against all at once, the p99 of reads was
  163 and 79 against 428 ms in one run, and 283 and 285 against 436 in the other. But the p99 of "visible on all" was 573 and 377 against 733, and then 549 and 393 against 504, and in that run the services' own events came later. That is too little for
  a timer and three constants, so it is not in. It is worth trying again once collections no longer hide it.
- **Taking the store's lock once for a run of writes**, which is in. Beside a scan, a put takes 2.6 to 3.2 µs instead of 3.9 to 4.2 (`BenchmarkPutsBesideAScan`, on a busy machine).
- **Spreading out pruning**, which is in, and was not measured alone. It had every replica free a tenth of its history under the lock at the same moment. Pauses alone would let a replay outrun it, so writes prune too.

The second run had both of those. My first guess, that popular keys were the main cause, was wrong.

## What is left

Collect less often or with less to mark: keep values and versions in large blocks without pointers, and serve a watch with fewer than gRPC's five goroutines. A larger heap alone would not do, since at p99 a collection
on any of twelve replicas still shows.
