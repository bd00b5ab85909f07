# The Java client

## The problem

A team on the JVM had to write its own client. A trial one of 211 lines passed a kill, but waited 2,160 ms for a frozen node where Go waited 38, and had a fifth of Go's rate.
The aim was half of the rates of Go by gRPC, and at most twice its pauses. The rules are those of [the Rust client](rust-client.md).

## Decisions

The options in the last column were not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Threads | One Netty event loop has the sockets, the timers and all decisions, so a response leads to the next request on one thread | An executor beside gRPC's own loops, with two more changes of thread in each append. A thread for each call, which Java 17 cannot make cheaply |
| The router | One function that looks at how things stand, after each event | Rust's straight-line code, which needs waits that can be cancelled |
| Connections | One gRPC channel each, without retries, and left for good once it is not ready | A load balancer inside gRPC, which would reconnect by its own rules |
| Callers' code | A pool's thread, in order for each writer. Blocking calls bypass it, so a stage may call them | The I/O thread, where one slow stage would stop the failover |
| Sending | Entries are encoded as they are queued, and a request carries its batches as an unknown field | A marshaller of our own, or an object for each entry |
| Closing a writer | It flushes, and throws the failure | Stopping at once, so that `try` would silently drop the last batches |
| A shard's progress | `nextBefore(tail)`, which is also the whole of a replica's linearizable read | Entries without data, which every loop would have to skip |
| Damaged frames | Decompression is on the loop, so another node can replace the response | The reader's thread, which was written first. It spares the loop, but the read has moved on by then |

## Speed

These are from `make bench-interfaces ARGS="-rows 'gRPC|Java'"`, with five nodes and the client on twelve cores, and the data in memory. Rates are entries a second, as the median and range of three runs by turns, each of 2 s.
"Java" is a new JVM's first two seconds.

| | Lone, 100 B | Lone, 64 KiB | Pipelined, 100 B | Pipelined, 64 KiB | Read, 100 B | Read, 64 KiB |
|---|--:|--:|--:|--:|--:|--:|
| Go by gRPC | 1,639 (1,543 to 1,669) | 1,021 (726 to 1,053) | 5,060,000 (5,020,000 to 5,070,000) | 12,197 (9,937 to 12,367) | 6,230,000 (6,080,000 to 6,230,000) | 13,312 (12,998 to 14,390) |
| Java | 918 (854 to 1,141) | **351** (344 to 601) | 3,890,000 (3,860,000 to 4,070,000) | 8,421 (3,507 to 8,543) | 3,430,000 (3,290,000 to 4,030,000) | 9,756 (8,082 to 10,656) |

| The longest append, in ms | Kill | Freeze | Swap |
|---|--:|--:|--:|
| Go by gRPC | 26 (22 to 29) | 27 (20 to 29) | 5.0 (4.5 to 5.6) |
| Java | 36 (29 to 36) | 36 (28 to 38) | 6.9 (5.1 to 7.5) |

**Lone appends of 64 KiB miss the aim in a new JVM**, at 0.34. A profile without the compiler had most of the client's samples in gRPC and Netty, which handle each frame of 16 KiB apart. To touch the heap beforehand changed little.
Once the JVM has done the same work for up to 5 s on another log, every kind of append meets it. Reads were not measured so with this build.

| | Lone, 100 B | Lone, 64 KiB | Pipelined, 100 B | Pipelined, 64 KiB |
|---|--:|--:|--:|--:|
| Go by gRPC | 1,164 (913 to 1,440) | 846 (825 to 914) | 4,390,000 (4,320,000 to 4,620,000) | 10,820 (10,798 to 11,737) |
| Java, warm | 975 (845 to 1,101) | 731 (666 to 860) | 5,350,000 (4,790,000 to 5,350,000) | 9,721 (7,497 to 11,300) |

### The buffer and the collector

A heavy writer's full buffer is alive at every young collection, which copied it: 25 to 50 ms at a time, on two cores. These are pipelined appends in a new JVM, in three runs by turns.

| Version | 100 B | 64 KiB |
|---|--:|--:|
| A new array for each batch, and a buffer of 64 MiB | 3,540,000, 3,810,000, 4,050,000 | 6,940, 6,893, 7,566 |
| The arrays of full batches are reused | 4,480,000, 4,460,000, 4,690,000 | 8,338, 8,154, 8,446 |
| And the buffer has 32 MiB | 4,560,000, 4,630,000, 4,710,000 | 8,315, 8,997, 8,064 |

The last step gains nothing that these runs can show. It stays because it halves the futures that a collection must copy, whose effect on pauses was not measured.

## Wrong guesses

A new JVM on a busy machine sometimes waited 1.5 s for a frozen node, in the test of [early spares](early-spares.md).

- The first guess was that class loading had made the last answer look slow, which lengthens the next wait. Those answers took 3 to 16 ms.
- The cause was that the first connection attempt spent its 500 ms on loading classes. The client blamed that node, and so had none for a spare.
- To count the limit in ticks of the loop, so that its own stalls would not count, did not help. The client now forgets the failures from before its first connection.

## A trial from outside

A program outside the checkout used the client over TLS for 130 s, on three nodes. It had blocking appends that were interrupted at random, futures, heavy writers that were aborted at random, a named writer that replayed, two rival leaders, a follower and a shard with a cursor.
Meanwhile there were 9 kills and 7 freezes of a node, 5 freezes of the program, and 8 swaps of protocol and compression. The log agreed with all 416,843 acknowledged and 3,910 abandoned batches, both readers agreed with a later read, and no two of 3,304 terms shared a fence. The client's author wrote it.

The client ignores `loss_mark` and `use_spare`, and does not [probe a slow node](after-a-kill.md). It has not been run in a large fleet.
