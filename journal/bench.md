# The benchmark

- **Question.** How does a load check every entry, and keep its own faults out of the figures?
- **Answer.** It is an open loop that reports its own lateness, and folds what it wrote and read into a digest for each writer.
- **Status.** It stands. One driver has run every case since `d9bf3b2`.
- **Commits.** `5ed88ca`.

The problem: a load that reports its own faults as the system's, or that checks only a sample, proves nothing. The figures
are from a shared 32-core machine, against a server that answers at once and stores nothing.

- **Checking everything in bounded memory.** A record of each acknowledged position is 45 million records for five minutes
  at 150,000 a second. Instead each entry carries its writer, sequence number and checksum, and the writer and every reader
  fold (sequence, position) into a digest for each writer. Lost, duplicated, reordered and corrupt entries are named exactly.
  The price is that for a moved one the check can name only its writer.
- **Pacing.** The pacer sleeps on a timerfd, since the runtime's timers round to a millisecond in an idle process, and wakes at
  most every 100 µs. Its lateness is part of every latency, and is reported beside it: p50 0.07 ms and p99 0.18 ms at 1,000 a
  second, and 0.04 and 0.25 ms at 150,000. The whole latency for that empty server was 0.4 ms at the median at either rate, which
  is the floor under any figure from this machine.
- **The benchmark's own garbage collector was the first thing that it measured.** With 15,000 clients at 37,500 a second, p99
  was 108 ms, all of it in the first second. Collecting once after connecting, and running at GOGC=400 over a small floor, made
  it 5.2 ms (the server's GOGC was raised in the same run). Those clients took 1.3 GB at the default GOGC.
- **One writer tops out at about 940,000 a second**, because one goroutine makes, checksums and sends each entry in about a
  microsecond. Use a few clients to find a cluster's limit.
- **Reader lag counts from when the append was due**, not from its acknowledgement, so it includes the append's own wait.

## One driver, and the headline

The problem: each case of `test/benchmarks` had its own way to start a load and to judge an event, some in the driver's process and some
in five others, whose quantiles could only be bounded by the worst. None had 60,000 clients, readers and faults together.

- **Every load is `switchyard bench` of the build under test**, and the driver uses only that binary's commands. Linking the client into the driver was simpler, but
  then one driver cannot measure two builds whose protocols differ. The price is 50 ms of CPU for each look at the chain, and a test that the commands still fit.
- **The processes report each tenth of a second as they go, with its histogram**, on slots of the wall clock. So quantiles are of all the appends, and a phase can wait for a backlog to go.
  Before, an event's end was inferred afterwards from the rate, which cannot see one quiet client that is stranded.
- **Callers give up and call again only in the blackout.** At first they did in every phase. Half a second of trouble then added 120,000 appends a second, and `969ebed` on nine nodes collapsed before its calm
  period in both runs, and on six cores never recovered from a ramp. That is a real danger, but it made every row a measure of the same thing.
- **The generator's CPU is the client library's.** In a profile at 60,000 clients, of a run that was backlogged, making entries, pacing and metering were about 5%, and system calls 36%. With many clients the pacer
  now sleeps for 500 µs and not 100; that was not measured alone. Two threads for each process instead of four saved nothing: 71.5 µs an append against 70.6, where a bare echo client takes 39.
- **A fault goes to a node that has not failed before**, since clients do not return to one that has, and its second failure would cost them nothing. The others then fill up:
  with five nodes, the third victim had 19,524 of its 20,000 files open. So the scenario has one fault of each kind.

Removed: the cases for 10,000 moving cursors and for the CPU of a light load, with their targets; swaps beside unsettled writers, for which `-load-flags --named` now fills the deduplication table;
and the bare relay and link probe of `sizing`, which were a second generator and an `iperf3`. All are in `969ebed`.

Two programs stay beside the driver. `test/sizing` uses the same generator, but nothing may start a process on another machine, so it is a command for each machine and a merge.
`test/dbload` speaks etcd's API, so that it can load etcd and Kubernetes too, and checks watches and reads that a log does not have.
