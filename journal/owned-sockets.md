# Pollers that own their sockets

- **Question.** A node has 7,000 TLS writers and as many spare connections. What is the least that it can spend on them?
- **Answer.** One goroutine for each poller does everything for its connections, and exchanges whole rounds with the loop. A connection that is not in a blocking call has no goroutine and no timer.
- **Status.** It stands. All figures here are from a machine with about twice as many runnable threads as cores, so only the counts are exact.

## The problem

[The first pollers](direct-transport.md#append-streams-without-goroutines) took the goroutines from append streams only. With 60,000 TLS clients each node had 500 MB live, and 29% of appends met a mark phase.

- A poller read in one goroutine and wrote in another, so each connection had a lock, taken several times for a message. Each answer woke the writer by itself, and each message was cloned.
- Every spare kept a goroutine, a deep stack and its call's contexts. The news of a lost node started one more goroutine for each, and was encoded for each.

## The design

A poller's round carries out the *orders* that others have posted, reads each socket that is ready, and then tells the sessions that the round is over. The loop gathers its answers in an `Output`, which costs one lock and one
wake-up for each poller. The wake-up is a deadline in the past on the file that the poller waits for, so it takes no system call of its own.

| For a small append, in package `direct` | Now | The least |
|---|--:|--:|
| Reads; writes | 1; 1 | 1; 1 |
| Locks and hand-offs, apart from those inside `crypto/tls` | Only for each round | |
| Bytes allocated: in the clear; with TLS | 0; 48 | 0 |

The 48 bytes are two small readers that `crypto/tls` makes whenever it turns to its connection. `TestAPolledMessageMakesAlmostNoGarbage` holds that.

Spares, and connections that have had no call for a second, wait on pollers of their own. When a node is lost, thousands of those are told and then end their watches, and no append waits behind that.

| How a poller gets a socket | Result |
|---|---|
| Duplicate the descriptor and close Go's at once, as before | Not kept. A spare would have to be given back for its next call, and taken again for the append stream, in the middle of a failover |
| Keep every connection on a poller, and have blocking calls wait through it | Not tried. It adds a hand-off to each tail check, and the readers' encryption would either delay appends or need a second owner |
| **Borrow the descriptor from Go, and duplicate it after an append stream's fourth read** | Chosen. A move costs two changes to epoll sets. Go's poller wakes a thread for each message until then, which a spare hardly has |

A borrowed descriptor is used by its number. So whoever else may close the connection first agrees to ask the poller instead. `TestNoCallerGetsAnothersBytesWhileConnsComeAndGo` is about that.

## What a node holds

One node of three, with 3,000 TLS writers, 3,000 spares and 9,000 access tokens.

| | Before (`318b4d9e`) | After |
|---|--:|--:|
| Goroutines | 3,163 | 237 |
| Stacks, MB | 27.5 | 2.7 |
| Objects in the heap | 667,000 | 378,000 |
| The heap, MB | 154 | 122 |

Each column is one run. The second also has the pooled requests and buffers that were built at the same time, and about 36 MB of it is those buffers. Two changes were measured together, apart from the rest: making a token's context only when the token is shown,
and sharing one TLS configuration among connections. They took the objects from 463,000 to 373,000.

The first guess was that connections made most of the heap's objects. At full size the tokens make as many or more, because every node knows all 60,000 and has only 13,000 connections. Each token also had a timer, and Go's
scheduler goes through all of a processor's timers whenever one of them has been reset. That took 2.3 and 2.9% of the node's CPU in two profiles with 9,000 tokens, and does not appear in the profile after the change. It grows with the number of tokens.

A TLS connection still holds about 8 KB. Nearly half is two buffers that `crypto/tls` keeps after the handshake, and a quarter is its two ciphers. Those have no pointers, so the collector does not look into them.
The buffers could be freed only by writing to that package's private fields, which was not done. A connection that has once received a record of 16 KiB keeps a buffer of at least that size.

## Connecting

A load process with 5,000 clients took 11 to 16 s to begin on separate machines, with or without TLS. The node was suspected. But the load first touches all of its heap, which is 1.4 GB for that
many clients, and opens no socket meanwhile.

| `switchyard bench --clients 5000`, in the clear, two runs each | To the first socket | To 5,000 sockets |
|---|--:|--:|
| As it is | 3.7 s, 3.8 s | 7.4 s, 6.2 s |
| With `GOGC` set, which skips the touching | 0.25 s, 0.24 s | 3.6 s, 3.4 s |

[Fresh memory](../internal/process/heap/heap.go) has cost up to 14 ms a MiB in virtual machines, which would be 20 s. That fits, but it was not measured again on separate machines. A real client touches no heap.

The pacing of handshakes is unchanged. Clients spread their new spares over a millisecond for each spare that a node has, so by calculation about 200 of the cluster's 13,000 handshakes
fall in the first 100 ms after a kill. What those cost the appends was not measured.
