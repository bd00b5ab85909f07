# Measuring where an append waits

- **Question.** With 60,000 TLS clients the calm p99 was 225 to 430 ms, and three rounds of tuning from CPU profiles had not moved it. What should the benchmark report instead?
- **Answer.** The time in each stage for a sample of appends, the time that threads wait for a core, and the bytes allocated. A lean load separates the nodes from their clients.
- **Status.** It stands. Nothing here makes the product faster.
- **Commits.** The costs and profiles are `768c64a3`, the stamps `a1ff3e67`, and the lean load `ee288f80`.

## The problem

A trial on `110b5a70` stamped appends at twelve points, at full size on 32 quiet cores. Of the 251 ms that the slowest 1% took with TLS, 149 were inside the load's processes.
The nodes' threads waited 96 µs for a core for every 112 that they ran, and an append allocated 12 to 14 KB. The benchmark reported none of this, and a CPU profile shows no waiting at all.

## Stamps

| Option | |
|---|---|
| Trace spans in the messages | Not built. It changes the wire, and each stage must pass the span on |
| A row's number at a fixed offset in the entry, as in the trial | Each stage had to parse the entries, and three had to keep lists of rows until the answer. It touched nine files of the data path |
| **A mark that a stage searches any bytes for** | Chosen. Seven lines, with no state, which did not care that the data path was being rewritten around them |

An answer has none of its entry's bytes, so its time is kept under its position, and the load looks it up.

The first tables had negative times in a failover. A resend that the log finds to be a duplicate is never cut again, and so keeps that stamp from its first attempt. The table now skips a stamp that is older than the one before it.
While they are on, stamps take 5% of the CPU of the sequencer's node, at full size.

## Changes to the load generator

Each of these flatters any build, so a comparison copies the generator into the older tree, and builds it there with that tree's client library.

| Change | Why | Its own effect |
|---|---|---|
| A slot's times are counted in an array | Listing a histogram's bars made 26% of a load's garbage, at 7,500 appends a second | That garbage is gone. A test holds the quantiles equal |
| A thread for each reader | 6,000 writers and a reader of the whole log shared two | Not measured. In the trial, at a fifth of the size on a busy machine, four threads had a p99 of 50 ms where two had 106 to 287 |
| A pacer for each of the writers' threads | Once the client wrote from its caller's goroutine, one pacer made every system call. On four busy cores the pacer's lateness was 167 ms of a mean of 232 | Not separated from that machine's noise |

We did not move the readers into processes of their own. The check needs each writer's answers, and in the trial that made the p99 worse: 532 ms against 225 to 430.

## The lean load

The trial's lean load had no bound on what it sent, and once filled its share of the deduplication table. It also made no new spare after a move, which flattered its kills.
This one has four batches out at most, joins what must wait, and replaces its spare after the pause that the nodes advise. One writer in 120 is the library's, so the worst latency still covers real clients.

It is less lean than we expected, because the library has since learned the same tricks. With 3,000 TLS clients and one reader on four busy cores, it used 57 µs of CPU for an append and the library 79, in one run each.
It allocates more than the library, 456 bytes against 220, since it decodes answers with the protobuf library. It leaves its node at any refusal, so it is not fit to measure an overload.
