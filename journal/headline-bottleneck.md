# The headline's bottleneck, on the new data path

**The problem.** The data path was replaced in several pieces at once, each measured on a few busy cores. This page follows the whole at full size: 60,000 TLS clients, 150,000 appends a second and twelve readers on 32 virtual cores.
[Performance](../docs/performance.md) has the final runs by turns, and [an earlier page](runs/cost-of-the-fixes.md) the figures from before.

**The result.** The calm p99 is 40 to 93 ms in five runs of six, and 258 in the first on a new machine. So the target of 25 is missed. The cause is processor time in user space, in the nodes and in the clients alike.

## Step by step

These are single runs on different hosts, and each commit adds several changes. So they are not the changes' own gains, which were not isolated at full size. Times are in ms, and CPU in µs for an append.

| Commit | What it had gained | p50; p99 | Kill | CPU: nodes; load | Bytes allocated |
|---|---|---|---|---|---|
| `90f80ec6` | One fsync, pollers that own their sockets, rounds, credit, inline sends | 112; 410 | 1,678 | 101; 70 | 8,764 |
| `fc137362`, on a busy host | Replicas release their buffers, and the sequencer cuts half of its queue in a turn | 126; 444 | 3,954 | 94; 70 | 6,398 |
| `14ed448e` | Batches are pushed to followers | 41; 120 | **15,199** | 90; 69 | 1,125 |
| `720bbc63` | Slower heartbeats from bystanders | 182, 46; 614, 104 | 3,298, 3,068 | 98, 90; 69, 72 | 3,848, 980 |
| `221c9e05` | 2,048 connections for each poller | 17, 27, 18; 44, 93, 40 | 714, 1,057, 778 | 92; 70 | 860 |

The kill of 15 s was a backlog that grew after a handover of 122 ms. The lean load had 690 ms on the same host. It was not traced, and has not come back in five kills.

## What was tried

Each variant ran twice, by turns with the others. "Stolen" is the cores that the host withheld. "Unread" is how long the slowest hundredth of the appends waited for the poller.

| Variant, at `685fe90a` | p99 | Unread | Stolen |
|---|---|---|---|
| Unchanged: 8,192 connections for each poller, so one for each node | 130, 53 | 89, 13 | 0.18, 0.01 |
| 2,048, and a poster gives the loop to a worker after one round and not eight | 54, 44 | 4.8, 3.3 | 0.02, 0.01 |
| Time slices of 0.3 ms and not 2.8 for every process, by `sched_setattr` | 111, 83 | 54, 29 | 0.1, 0.03 |

Only the smaller pollers were kept. They cost about 4 µs an append. The change to the loop adds a wake-up to a light load, and the final runs reach the same p99 without it.

An earlier series, at `9baa83e7`, was spoilt by its host:

| Variant | p99 | Stolen |
|---|---|---|
| Unchanged | 573, 8,978 | 0.2, 12 |
| 2,048 connections for each poller | 223, 313 | 1.2, 1.3 |
| Three cores for each node | 4,915, 259 | 6.0, 3.5 |
| Rounds up to 1.5 ms apart, submissions 1 ms and batches 1.2 ms | 260, 958 | 1.6, 2.7 |
| One thread for each load's writers, which would be a change of benchmark | 122, 107 | 0.6, 0.02 |

On such a host the bare program once had a p99 of 284 ms too. That is why the report now has `stolen_cores`.

## Where the time goes

The machine saturates at about 24 busy cores, or 160 µs an append. Seven cores are then idle while about twenty threads wait for one, which may be the guest kernel's packing of threads onto few cores.
Every hop costs 1 to 4 ms, even those that do next to nothing. From its cut to its commit a batch takes 10 ms.

`perf record -a -g` over 3 s, on a busy host, gave these µs for an append:

| | Kernel | User space |
|---|--:|--:|
| Nodes | 38 | 58 |
| Clients and readers | 30 | 50 |
| The bare program, all roles together | 55 | 32 |

So the system calls are near the floor, and user space is over three times it. No function stands out: after copying and AES, the largest are 0.5 to 2 µs each, in tiny functions that are the first to touch some object of a connection.
That suggests cache misses, though no counter could confirm it. That run also had a backlog, which overstates the nodes' share.

**A wrong guess: that the readers were what was left.** Without any readers, at `fc137362`, the nodes took the same 95 µs. Latency fell, so requests and rounds shrank until the cores were full again.
For the same reason a third of the load costs 161 µs in the nodes and 117 in the clients, at a p99 of 12 ms: threads wake 1.3 times for each append, and not 0.4.

## What is left to try

- Fewer objects for each connection, side by side in memory, in the client above all. That has since [gained it about 3 of its 70 µs](client-append-path.md#at-full-size-cache-misses).
- One cadence for a gateway's round: read, submit and answer together, in place of a wake-up for each.
- Less work on the sequencer's loop. When the p99 is in the hundreds, each of the hops through that loop takes 17 ms.
- A failover's backlog goes only as fast as there are cores to spare, so it should follow the first two. The pause itself is 80 to 130 ms after a kill, and 200 after a freeze.
