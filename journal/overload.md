# Bounded memory, whatever the clients do

- **Question.** How is a node's memory bounded when most of what a client can take lies inside gRPC, and how does an overload end?
- **Answer.** Budgets with a share for each log, then a guard that closes the connections which hold most. Clients ration their retries.
- **Status.** The budgets and the guard stand. The gigabyte does not: [a node's limit follows its machine](memory.md#the-limit), and the tests set it to 1 GiB.
- **Commits.** `26fa41d` and `68e2467`.

## The problem

One budget served the appends of all logs, so the ordinary writers of a stuck log stopped the healthy ones. And that budget was the only bound. Each row is a test in `e2e/greed_test.go`, with the most that the node had resident.

| The client | Before (MiB) | After |
|---|--:|--:|
| Starts 2,000 reads by gRPC and 200 by HTTP, and takes nothing | 7,864 | 339, 348 |
| Sends all but the last byte of a 4 MiB request on each of 400 lines | 2,532 | |
| Sends 3 MiB on each of 600 streams whose responses it never takes | 2,178 | |
| Opens 192,000 streams and sends nothing | 2,419 | |
| Sends 40 requests of two million empty entries | 5,474 | |
| Those four, one after another, on one node | | 789 to 811 |

## Budgets

Appends, HTTP's bodies and [reads](read-classes.md) now each have a budget of which a log may hold only as much as is still free. The budget for appends was doubled, so that a node with one log holds what it did before.
With *k* stuck logs, 1/(*k*+1) of it stays free. Logs that get stuck one after another leave less at first, half of a half, until their appends time out after five seconds.

gRPC's `SendMsg` returns once a message is queued, and keeps it even after the handler has returned. So a read's memory is given back only when gRPC frees the response's last buffer, and to evict a reader is to close its connection.
A request's fields are counted before it is decoded.

## The guard

| Option | Result |
|---|---|
| Fixed limits on connections, streams and windows | By arithmetic, 15,000 honest connections with a window of 4 MiB are already 60 GB. Any limits whose product fits would refuse honest clients |
| Count each connection's bytes in a wrapper | gRPC then cannot see the socket, and keeps a read buffer for every idle connection |
| Close connections when a collection finds too much live | 846 MiB with eight senders, but 1,039 with a hundred. A collection came too late |
| Estimate what each connection holds, every 25 ms | 1,084 MiB. The senders kept the guard's goroutine off the processors for up to half a second |
| **The same, but whoever takes memory counts it first, and waits if the guard is 48 MiB behind** | Chosen. The runtime's limit then holds. It was 768 MiB in these runs, and is now 864 |
| Decode only two large requests at once | Tried for the empty entries, and dropped: the requests of closed connections still queued for their turn, without bound |

A connection's estimate is what its socket has read, by `TCP_INFO`, less what its handlers have consumed; the same for what it is sent; and a sum for each call. It can be wrong, and an honest client then reconnects and retries.
Outside Linux only the calls and the lines' buffers are counted. A program that embeds a node gets the guard only if it sets a memory limit.

**The first thresholds evicted an honest crowd.** 15,000 gRPC connections to one node need 280 MiB of stacks and about 200 of heap, which was just the 65% of 768 MiB at which the guard began. It closed 38,660 connections in one run.
It now begins at 80% of 864 MiB, where the greedy clients above reach 893. With TLS, gRPC also kept a read buffer of 64 KiB for each connection, which is now 1 KiB. Even so 15,000 such connections need about 700 MiB, and some were evicted: they do not fit in a gigabyte. 12,000 do, in 870 MiB, and so do 15,000 lines with TLS.

Reads that are starting have a budget too, counted in reads and not in bytes, so that a flood of them waits or is refused before it reaches the loop.

## Retries

A retry after a refusal or a stall takes a token, of which a client has 100 for each log's reads and as many for its appends. Unlike gRPC's and the AWS SDK's budgets, an empty one does not fail the call, since
the clients promise to retry until the deadline. That leaves a backlog, and at ten tokens a second 10,000 waiting calls would take a quarter of an hour to drain. So a retry that succeeds earns two.

## The checks

The simulator has bursts of single reads and readers that stall, in pools of 1 MiB, and requires every other client to finish beside them. `verify` has `single-reads`, `stalled-reads` and `greedy-neighbour`.
Each old bug was [planted](planted-bugs.md), with 200 or 300 seeds.

| Bug | Seeds | Scenarios | `verify` |
|---|---|---|---|
| `lookup-reads-whole-batches` | missed | 1 | missed |
| `readers-have-no-budget` | missed | 1 | no client stops another |
| `stalled-readers-stay` | seed 21, service resumes | 1 | no client stops another |
| `reader-leaks-its-memory` | seed 21, no client stops another | missed | missed |
| `one-budget-for-all-logs` | missed | missed | no client stops another |

The budget for appends is outside the loop, so only `verify` can see it. `verify` does not count the disk's reads, since scrubs and repairs run all along.
