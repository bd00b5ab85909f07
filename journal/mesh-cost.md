# What should a frame between nodes cost?

At the headline, the mesh took 18 of the nodes' 109 µs for an append, and the buffers into which it read were a third of their garbage.
A bare program of the same shape spends 8 µs on its mesh, sequencer and replicas together. Under TLS each frame woke the link's
goroutine, each record of 16 KB was a system call, and each frame that arrived was a new buffer, a closure and a post to the loop.

All figures below are from four cores of a very busy machine. Counts of allocations are exact, and times are good to about a fifth.

## Buffers

[`buffer`](../internal/process/buffer) lends counted buffers in size classes. Reuse is a new way to corrupt an entry, so the design
makes the common mistake harmless: a buffer that nobody releases is collected. Frames could therefore be pooled first, and each handler
could begin to release when it was ready. A handler that does not release shows in a profile of allocations, as `buffer.Get` under `mesh.readFrame`.

- **Each frame has its own buffer.** Slicing frames out of one large read would save a copy of the small ones, but a cache that kept one batch would pin all of the read.
- **The pool is `sync.Pool`.** It needs no lock, no timer and no limit of its own, and two collections empty it.
- **The simulator gives each receiver a copy,** holds the sender's buffers until the first delivery, and never reuses a buffer.
  An early release therefore reads poison, and does so on every replay of the seed.

## Writes

| Change | Its own gain |
|---|---|
| The loop writes each link once, at the end of its round. It encrypts and writes up to 48 KB itself | No goroutine is woken for a heartbeat, a reply or a small submission under TLS. Not timed alone |
| A link's goroutine gathers TLS records, up to 256 KB | One system call for a batch of 128 KB, in place of nine |
| A call reuses its state, its timer and the buffer for its head | A call and its reply make 5 objects of 250 bytes in all, on both nodes together |
| Timers, alarms and waits reuse their memory, and offloaded work reuses goroutines | Growing the stacks of new goroutines had been about 4% of a replica |
| Three sizes of buffer for gathered records, in place of all the classes | Their first use had been 16% of the bytes allocated in a run of five seconds, and was then 4% |
| Raw system calls on the mesh's sockets | 429 to 375 µs for a frame of 128 KB, which is within the noise, and nothing for small frames. See below |

The old mesh rationed its direct writes by the clock, and made none under TLS. That rule is gone.

`BenchmarkCall` makes one call after another under TLS, which is the dearest way. A call and its reply take 32 µs of processor time, 40 with
8 KB, and 185 with 128 KB on one core. **Two thirds of a small frame's cost is the kernel's,** and all of `rpc` with its CBOR is a tenth. On four cores
128 KB took 375 to 430 µs: in this virtual machine, to wake another core costs more than to encrypt. So what is left to save is the number of frames.

## What did not help

- **A fixed binary encoding** was not built. Decoding and encoding CBOR was 3 to 6% of a node at a twentieth of the peak, where each frame carries few
  appends. That is not worth a second format behind the cluster version.
- **Reading ahead beneath TLS** (`7f61ac23`, removed in `d94ab255`) took 256 KB in one system call, in place of a record at a time. Its extra copy cost as
  much as it saved: 187 µs before and 197 after on one core, in medians of eight runs.
- **Raw system calls did not put the runtime's monitor thread to sleep.** That thread takes 6% of a node, because any ordinary system call wakes it. With
  the mesh's calls raw it still took 6.2%, and with the readers' writes raw too, 4.8%. On the busy machine every node was also saving its witness's file, so
  a gateway on a quiet one may gain more.
- **A clock that is read once for each step** was not built. The clock did not show in the profiles, and offloaded work reads it too.
- **Delayed acknowledgements** were not tried. Connections carry frames one way, so each small frame is acknowledged by a packet of its own, which is 13% of
  its cost. But a delay of 40 ms would slow the recovery of a lost heartbeat.
- **Fewer threads.** With `GOMAXPROCS` at 8, 4 and 2 on four saturated cores, an append cost 630, 588 and 569 µs, in two runs each. That says little about a
  machine with cores to spare, so the limit stays at 8.

## Two things found on the way

A link under TLS never got its limit on a peer that takes nothing, because the code looked for the socket beneath the wrong type.

A node warmed its heap after 45 s without a collection, which a busy node never used to reach. Once appends make little garbage, that would
have forced a collection under load every 45 s. The heap is now warmed 110 s after the last collection, in place of the one that the runtime forces at 120.
