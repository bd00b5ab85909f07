# The Go writer's cost in a process with thousands of clients

- **Question.** The headline's load spends 55 µs on an append's writer, where a bare program spends 24. It shares the machine with the nodes, so its cores lengthen every queue. How near can the real client come?
- **Answer.** [One goroutine receives for all of a process's light streams](../internal/transport/direct/crowd.go), once there are over 500. That saves 3 to 4 µs. The benchmark's pacer was wasting another 3.5.
- **Status.** It stands. The aim of 24 µs is **missed by far**: the load takes 60 µs with its readers, where it took 66.5.

## What one append did

These counts are from the code, for a quiet writer with TLS.

| | Before | Now, in a crowd | The bare program |
|---|--:|--:|--:|
| System calls on the socket | 3: a send, a read, and a read that finds nothing | 2 | 2 |
| Goroutines woken | 1 | 0 | 0 |
| Readings of the clock | About 10 | 2 | 2 |
| Copies of the entry before the kernel's | 5 | 4 | 1 |
| Allocations | 1, by TLS | 2, by TLS | 0 |
| Timers that go off | Up to 1 | Up to 1 | 0 |
| Objects that are in no cache | About 20 | About 18 | 2 or 3 |

On two cores, with 6,000 clients and 15,000 appends a second, the load took 38.7 µs. The kernel's `sendto` was 9 of them, the reads and the polling 3.5, and the cipher 1.3. So **the roofline there is about 14 µs**, and the benchmark's own
pacing and checking add 6. The other 19 had no hot function: the largest was the prefetch, at 1.7. At full size the same code takes 66 µs, and a thread is woken for only one append in five. The likely cause is that every
miss goes to memory, but these machines have no counters to show it. The kernel's part alone is then 30 µs, with the readers', which is more than the bare program's whole writer.

## Trials

A run at full size had 60,000 TLS clients and ten readers on 32 cores, with its ten load processes in five variants side by side. Each figure is the mean of six processes in three runs, with their range.
The host was slow, with a calm p50 of 45 to 68 ms, so the runs say nothing of latency. The small runs had two or three loads side by side on two cores.

| Change | Full size, µs | Small, µs saved | Verdict |
|---|---|---|---|
| The clock is read twice, and a request copied once less | 66.5 (63.0 to 68.9) | None | Kept for a heavy writer: see below |
| That, and the watchdog's timer is stopped at each answer | 67.5 (64.6 to 71.4) | 2 | Removed. It is in "client: stop a stream's timer at each answer, so that a quiet writer's never goes off" |
| The receiver prefetches its own stack | | None | Removed |
| One poller owns the sockets, and wakes each stream's goroutine | | −1 | Removed. It is in "direct: gather a crowd of streams in one poller, which wakes their readers" |
| **The poller receives by itself**, with the timer stopped | 63.5 (61.2 to 65.9) | 3.2 | Kept |
| The same, with rounds 0.5 ms apart | 63.8 (62.5 to 65.9) | 3.8 | Removed, since it delays every answer |
| That, and the benchmark's pacer makes only a raw system call | 60.2 (58.4 to 61.6) | | Kept. **It is no gain of the client's** |

What landed has the poller without the stopped timer or the rests, and that very combination was not run at full size.

A review by a model had tried a shared poller, and found no gain. Its sockets stayed in Go's poller too, which goes on waking a thread for each packet. `test/lean` has a poller and nothing else, and took 39 µs beside the client's 48,
so a poller cannot give more than a fifth. The bare program costs only 1 to 3 µs more with `crypto/tls` than with its own records, so no record layer was written.

One heavy writer of 100-byte entries ran by turns with the build before. It went from 1.17, 1.30 and 1.34 million appends a second to 1.39, 1.42 and 1.44, and its load from 1.29, 1.20 and 1.14 µs to 1.12, 1.12 and 1.13. A process with few streams has no crowd.

## What the crowd must not break

- **A callback may block**, even on another writer. A round that lasts 5 to 10 ms gets a new leader, and a stream that has been slow gets a goroutine for each answer. So a writer that turns slow delays the others once.
- **A caller's dialer may keep its connections**, to close them. A socket can leave Go's poller only as a duplicate whose original is closed. So only the client's own dialer's sockets join, and the benchmark's, which marks them as that does.
- **A short read is taken to have drained the socket.** A hang-up that came with the last bytes would then be missed, so the poller notes it.

## What is left

The writer, its stream, their connection and its buffers are ten objects, probably on as many pages, and TLS has eight more. One allocation for the first ten might save 3 µs, and has not been tried. The rest is the kernel's, and `crypto/tls`'s.
