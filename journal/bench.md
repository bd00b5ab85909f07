# The benchmark

The problem: a load that reports its own faults as the system's, or that checks only a sample, proves nothing. The figures
are from a shared 32-core machine, against a server that answers at once and stores nothing.

- **Checking everything in bounded memory.** A record of each acknowledged position is 45 million records for five minutes
  at 150,000 a second. Instead each entry carries its writer, sequence number and checksum, and the writer and every reader
  fold (sequence, position) into a digest for each writer. Lost, duplicated, reordered and corrupt entries are named exactly.
  The price is that for a moved one the check can name only its writer.
- **Pacing.** The pacer sleeps on a timerfd, since the runtime's timers round to a millisecond in an idle process, and wakes at
  most every 100 µs. Its lateness is part of every wait, and is reported beside it: p50 0.07 ms and p99 0.18 ms at 1,000 a
  second, and 0.04 and 0.25 ms at 150,000. The whole wait for that empty server was 0.4 ms at the median at either rate, which
  is the floor under any figure from this machine.
- **The benchmark's own garbage collector was the first thing that it measured.** With 15,000 clients at 37,500 a second, p99
  was 108 ms, all of it in the first second. Collecting once after connecting, and running at GOGC=400 over a small floor, made
  it 5.2 ms (the server's GOGC was raised in the same run). Those clients took 1.3 GB at the default GOGC.
- **One writer tops out at about 940,000 a second**, because one goroutine makes, checksums and sends each entry in about a
  microsecond. Use a few clients to find a cluster's limit.
- **Reader lag counts from when the append was due**, not from its acknowledgement, so it includes the append's own wait.
