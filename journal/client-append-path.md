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
attempt goes unanswered, so does its question, and the client cannot tell whether the loss came before that attempt or after it. The proof needs a message that reached the client before it sent. None of the losers below was built.

| Option | Why not |
|---|---|
| The node says how long ago the loss was, and the client compares that with the age of its first attempt | A paused virtual machine would misjudge the age, and land an entry twice. A wrong clock must not give a wrong answer |
| Idle writers ask in the background | Up to 30,000 more requests a second from an idle fleet |
| A loss is accepted only after a much longer outage | It slows the operator, and a writer that was idle for longer would still ask |
| **The spare's watch carries a mark that changes with each accepted loss** | Chosen. It costs nothing until there is a loss, and no answer depends on it |

The writer asks as before if it has been idle for 5 s, [since a spare may be silently dead](bugs/silent-spare-hides-loss.md), if it has no spare, if the node is older, if the mark has changed, if a log has lost a majority of its open segment's nodes, or if a batch of its own has been unanswered for 2 s.
An answer to a batch that was sent again also counts as the log's word, which saves every writer a round trip after an outage, with older nodes too.

**What it gives up.** An append gets `EXPIRED`, with its outcome unknown, where the question would have saved it, in two cases. One is that the spare's node is silently dead or cut off during the loss, the append's first attempt
goes unanswered as well, and the outage, the loss and the append all come within 5 s of the writer's last answer. The other is that an idle writer begins an append during the outage, and the nodes have not withdrawn the mark: in its first second or so, if the replicas are up on empty disks, or if most of the cluster is lost. A busy writer always got `EXPIRED` in that case.

## After a restart of all nodes

Appends had stalled for 13 s after all nodes were restarted under 4,000 clients. A recorded run showed two things that the client added. Each writer made three trips through the backlog: the resend, the question, and then the rest.
The question is now gone, as above. And the clients made 34,000 connections in 16 s, because a node that is starting ends each append stream, and the connection with it.
A writer now waits on the watch at the second such node. In virtual time, with nodes that take 8 s to start, it makes 3.3 connections in place of 27.

With real nodes the gain is not shown. The same seed after this change still made 30,000 connections in those 16 s, and the cause of the rest was not traced. Neither run lost, repeated or reordered an entry, of 3.5 million in all.
Both broke the promise that a crowd is served within 10 s: the first by stalls of up to 30 s, and the second of up to 11.4 s. But the machine was so busy that appends queued for seconds before any fault. So **the stall is not known to have ended**.

## Why connecting was slow

Each process of 5,000 clients took 11 to 16 s before its load began. Part of that is the benchmark, which first touches its whole heap. The client's part is CPU: 3.8 ms for a client and its spare on the busy machine, of which the two
TLS handshakes are over half, and the kernel a sixth. So 5,000 clients on two threads need several seconds, whatever the network. Nothing was changed for it: a weaker key exchange is not worth a quicker start.

## Not built

- **One poller for all of a process's clients.** It would save a goroutine, a wake and a read for each, but a service with one client would pay a hand-off for it.
- **Leaving out the read that finds nothing**, before a goroutine parks. Go clears a socket's readiness as a read begins, so an answer that had just come would be missed.
- **Opening the append stream on the spare beforehand.** The node would hold twice the streams, to save no round trip.
