# The client's append path

## The problem

With 60,000 TLS clients over half of the p99 arose in the load processes, each of which holds 6,000 real clients. Sampled timestamps showed the slowest 1% of appends waiting 99 ms before the library wrote them.
The library took 45 µs for an append, where a bare program's client took 20. Reading the code gave four causes:

- A writer that had been idle for 2 s first asked whether the log knew it. That is 3.4% of the headline's appends, enough to set the p99.
- A quiet writer had one request out, so an append waited for the answer to the one before.
- Each request started a goroutine, set and stopped a timer, and made 22 allocations.
- A move to the spare took three round trips: the end of the watch, the question, and the append.

## What each change gained

Times are from a shared machine with twice as many busy threads as cores, in single runs. Trust the counts, and take the times only as rough ratios.
The program had 1,500 or 3,000 TLS clients on two threads, against three real nodes. "Before" is `318b4d9e`.

| Change | Before | After |
|---|--:|--:|
| The caller writes; batches, buffers and responses are reused; the timer is set once for each timeout. Allocations for an append | 22 | 1, which is TLS's own; 0 in the clear |
| The same. CPU for an append at 2,000 a second, where waking a thread is most of it | 210 µs | 160 to 180 µs |
| TLS records are gathered beneath TLS. Writes for a request of 100 KiB | One for each record | 1 |
| The spare's watch waits on a fresh goroutine, and not on the one that connected. Stacks of an idle client | 16.6 KB | 8.7 KB |
| The watch's end travels with the next call, and nothing is asked. Round trips of an idle client's first append after a move | 3 | 1 |
| The same. CPU for that append | 233 µs | 94 to 114 µs |
| A connection that the node has closed is closed here later. CPU for an idle client when its node is killed | 113 µs | 71 µs |
| A quiet writer has four requests out, and one once its oldest has waited 200 ms | | Not measured alone |
| Raw system calls | | Not measured alone |

Sends that each expect the tail which the last one leaves now share a token too: 100 of them take one, in place of 100.

An idle TLS client still has two goroutines, and 34 KB in about 200 objects, of which half is `crypto/tls` and its buffers. A collection took 60 to 100 µs for each client before and after. What changed is that appends no longer cause collections.

## The idle writer's question

The question keeps an append that begins after an accepted loss [from getting `EXPIRED`](bugs/expired-after-loss.md) when it has to be sent twice. The first guess was to send the question with the append. That cannot work: if the first
attempt goes unanswered, so does its question, and the client cannot tell whether the loss came before that attempt or after it. The proof needs a message that reached the client before it sent. Only the last option below was built.

| Option | Why not |
|---|---|
| The node says how long ago the loss was, and the client compares that with the age of its first attempt | A paused virtual machine would misjudge the age, and land an entry twice. A wrong clock must not give a wrong answer |
| Idle writers ask in the background | Up to 30,000 more requests a second from an idle fleet |
| A loss is accepted only after a much longer outage | It slows the operator, and a writer that was idle for longer would still ask |
| The spare's watch carries a mark that changes with each accepted loss | 0.2.0 does this. It was removed, [since a spare may be silently dead](bugs/silent-spare-hides-loss.md) |

So a writer asks whenever it has had no answer for 2 s, and [a busy gateway answers](idle-question.md).
An answer to a batch that was sent again also counts as the log's word, which saves every writer a round trip after an outage, with older nodes too.

## After a restart of all nodes

Appends had stalled for 13 s after all nodes were restarted under 4,000 clients. A recorded run showed two things that the client added. Each writer made three trips through the backlog: the resend, the question, and then the rest.
The question is now gone, as above. And the clients made 34,000 connections in 16 s, because a node that is starting ends each append stream, and the connection with it.
A writer now waits on the watch at the second such node. In virtual time, with nodes that take 8 s to start, it makes 3.3 connections in place of 27.

With real nodes the gain is not shown. The same seed after this change still made 30,000 connections in those 16 s, and the cause of the rest was not traced. Neither run lost, repeated or reordered an entry, of 3.5 million in all.
Both broke the promise that a crowd is served within 10 s: the first by stalls of up to 30 s, and the second of up to 11.4 s. But the machine was so busy that appends queued for seconds before any fault. So **the stall is not known to have ended**.

## Why connecting was slow

Each process of 5,000 clients took 11 to 16 s before its load began. Part of that is the benchmark, which first touches its whole heap. The client's part is CPU: 3.8 ms for a client and its spare on the busy machine, of which the two
TLS handshakes are over half, and the kernel a sixth. So 5,000 clients on two threads need several seconds, whatever the network. Nothing was changed for it: a weaker key exchange is not worth a quicker start.

## At full size: cache misses

In the headline the load processes took 69 µs for an append, and the bare program's 35. `perf` on 32 virtual cores gave these µs:

| | Kernel | User space | Of which |
|---|--:|--:|---|
| Sending | 16 | 16 | The kernel's part is one `sendto`, as in the bare program |
| Receiving answers | 4 | 13 | |
| Twelve readers | 3 | 9 | 4 decrypt, 1.3 copy out of TLS, 1.3 are the benchmark's check, and 0.4 decode. So the readers were left alone |
| Go's scheduler and timers | 5 | 4.5 | |

The writers' user time had no hot function. It was about 55 first touches of some object, at 0.2 to 0.9 µs each: a quiet writer's memory is in no cache, and a miss in a virtual machine also walks two sets of page tables.

| One run each, by turns on one host | Load's µs | Calm p50; p99 | Kill: worst append; readers' lag |
|---|--:|---|---|
| Before, at `e03b14a1` | 68.1 | 32; 92 | 774; 1,966 |
| About twenty objects folded into their owners or no longer looked at, and the failover changes below | 65.4 | 29; 88 | 542; 584 |
| The rest fetched together as well | 65.5 | 22; 52 | 341; 366 |
| The same, as the machine's first run, with 1.3 cores stolen | 64.7 | 80; 195 | 815; 2,910 |

These differences are within the spread of such runs. The machine is full, so a saving shows as smaller rounds and more wake-ups rather than as less CPU.
The prefetch was kept for another measurement: of two loads of 2,000 TLS clients that ran at the same time on a busy machine, the one that had it took 15% less user time, and as much in the kernel.
**The floor of 35 µs is far off.** What is left above it is a goroutine's wake-up for each answer, Go's network poller, and the objects of `crypto/tls` and `net`.

## The client's share of a failover

Counts of the clients' events, with nine nodes, showed that a killed node's 6,650 clients have all moved within 30 ms of the first. No stream was refused, and no call waited for a dial: both had been guesses.
But from 100 ms on, dials and closes took about five cores in the load processes, just while the backlog needed them. There were three causes, whose gains were not measured apart:

- **Clients knew a stale spread.** A client heard it only when it made its spare, so the fleet's early clients took it to be nearly zero. A node now tells its watchers whenever their number has grown by a quarter.
- **Redials began at once.** The first eighth of the spread is now left free. The dials then come evenly, at 2,200 a second.
- **Connections to the lost node were closed at once**, if they had a stream or were spares. They are now set aside, and closed within the spread.

That puts work off and removes none, but the worst append while the node returned was no worse: 456 to 703 ms against 737. A client is without a spare for longer, up to the whole spread of about 7 s.
If its node freezes in that time, it leaves only once it has a new spare or after 1.5 s of silence. A freeze alone still cost 1.3 and 1.8 s in two runs, with handovers of 284 and 486 ms and a slow backlog behind them.

## Not built

- **One poller for all of a process's clients** was [built later](slim-writer.md).
- **Leaving out the read that finds nothing**, before a goroutine parks. Go clears a socket's readiness as a read begins, so an answer that had just come would be missed.
- **Opening the append stream on the spare beforehand.** The node would hold twice the streams, to save no round trip.
