# What a calm append waits for, outside its commit

- **Question.** In [the headline](headline-bottleneck.md) about 9 ms of an append pass outside its commit, and the nodes spend 90 µs on it. How much of that is our own doing?
- **Answer.** A poller's rests were, and are gone. So is a wait for a thread whenever the loop changed hands. The rest is waiting for cores, and no setting of threads or spacings took more than a few percent off the processor's time.
- **Status.** It stands. It takes a fifth or more off the p50 at a third of the size. **At full size it gains nothing**, and leaves the targets of 80 µs and a p99 of 25 ms unmet.
- **Commits.** "direct: start a poller's round as soon as there is work", "loop: hand the thread over with the loop" and "heap: leave a huge page alone once it is joined". The other options are in "trial: switch the calm path's options within a run", which the next commit removes.

## Where the processor's time goes

`perf` sampled the headline for 6 s, with `-secure -own-cores` on 32 cores, and without the rests. The bare program's figures are from an earlier review by a model.

| µs for an append | Nodes | Of that, in system calls | The bare program |
|---|--:|--:|--:|
| Writing answers | 19 | 17.5 | 27, with the next row |
| Reading requests, and polling | 12 | 4.5 | |
| Serving twelve readers | 12 | 5 | 11 |
| Reading the mesh, and its large writes | 11.5 | 4.5 | 14, with the next two rows |
| Disks, and witnesses that [should not have been called](relaying.md) | 8 | | |
| The loops, the mesh's small writes, and Go's scheduler | 30 | | |
| **All** | **93** | | **52** |

The clients and readers took another 65 µs, of which 17 is the writers' one `sendto`. So 43 of the nodes' 93 are within a seventh of the bare program's, and nearly all of the gap is paid for each message and each wake-up.
No function stands out there. The sequencer's loop spent 0.5 µs deciding, 0.3 encoding, 0.5 moving its table and 1.0 on the witnesses.

**That cost is elastic.** Whatever is saved, rounds and batches shrink until the machine is four fifths full again. With two threads for each node the same load cost 72 µs, and its p99 was 297 ms. So a saving shows in the latency, and seldom in the µs.

With `-own-cores` the eight nodes that do not sequence have 1.75 cores each, and use 1.5 on average and 1.74 at most. The sequencer's node leaves half of its four idle.

At a third of the size, on twelve cores, a trace of the kernel's scheduler had 87,000 turns a second. Half waited under 33 µs for their core, but the tenth that waited over 0.33 ms had about two thirds of all the waiting. Some other core was idle for 73% of that waiting.

## Each change's own gain

Runs differ by more than these changes do. So a scratch build switched 7 to 15 options at once within a run, for 0.6 s at a time, in a Hadamard design in which each period is followed by its opposite.
An effect is the mean difference of the logarithms over 32 to 64 such pairs. **Standard errors were not computed**: the effects of options that should have none suggest about 3% at a third of the size, and 10% at full size, and more for the p99.

The small trials had five nodes, TLS, twelve readers and data in memory, on twelve cores of a busy machine: 52,000 appends a second on shared cores, and 40,000 with `-own-cores`. Each figure is one run's.

| Change, in % | Cores | p50 | p99 | The nodes' CPU | Kept |
|---|---|---|---|---|---|
| **A poller never rests** | Shared; own | −19; −29 | −8; −14 | +2; +2 | Yes |
| It rests, but answers wake it | Shared | −5, −8 | −4, −2 | 0, 0 | No |
| It rests for half as long | Shared | −1 | 0 | +1 | No |
| **The loop's next runner gets the poster's thread** | Shared; own | −1, −3, −4; −3 | −7, −4, −8; −2 | 0, +1, 0; 0 | Yes |
| **A huge page is joined once** | Shared | −3 | −5 | 0 | Yes |
| No pages are joined | Shared; own | +1; −7, 0 | +1; −12, +3 | 0 | No |
| `SCHED_BATCH` for the nodes' threads | Shared; own | −6, −4; −14, −15 | −3, −3; −5, −4 | −1 | No: see below |
| Whoever has run the loop writes the answers | Shared; own | −1, +8; +1 | −1, +10; −11 | 0 | No |
| One reader at a time is encrypted for | Shared; own | 0; +2 | +1; +12 | 0 | No |
| A poster keeps the loop for 108 rounds, and not 8 | Shared; own | 0; −2 | −2; +9 | 0 | No |
| A long round first wakes a thread to watch the network | Shared; own | −2; +1 | −1; +7 | 0 | No |
| Submissions are not spaced | Shared; own | +3; −4 | +9; −3 | +1 | No |
| Batches are 1 ms apart, and not 0.6 | Shared | −1, −2 | −2, −7 | −1, −3 | No: a busy loop has 1.5 already |
| Batches are 0.3 ms apart | Own | +10 | +13 | +2 | No |
| Two threads for a node without a copy | Shared | −1 | +16 | −2 | No |
| Heartbeats are 10 ms apart | Shared | −1 | 0 | 0 | No |
| A client's crowd rests for 0.3 ms | Shared | −1 | −4 | 0 | No |
| Writers' timers go off together, every 16 ms | Shared | 0 | −3 | 0 | No |
| *The sequencer's node collects its garbage once in the period* | Shared | *+14* | *+26* | *+3* | |

The rests had been [chosen on a full machine](cold-connections.md), where they saved 5 µs. But a poller that is short of cores finds several messages in each round anyway, and one that is not has nothing to save.
They took a timer and a second epoll instance for each poller.

To join a huge page again took 0.2 to 8 ms, since Linux first waits for every core, and a node did that for each of its hundreds every five seconds. Joining took 4% of a core in each node during the calm phase.

`SCHED_BATCH` keeps a thread that wakes from taking the core of the one that runs the loop. It took 35% off the nodes' turns and 17% off the loop's time, where a node had more threads than cores. A node that sizes its threads to its own machine has not.
And beside a neighbour that never sleeps, each wake-up would wait out that one's time slice, which was not measured.

### At full size

**No gain is shown at full size, and without the rests a full machine may be some 5% slower.** Four such trials ran on 32 cores. The host withheld 4.6 cores in one, which never kept up with the load and is left out, and over three in two more.

| Change in the p50; the p99; the nodes' CPU, in % | Shared cores | Shared, 3.3 withheld | Own cores, 3.2 withheld |
|---|---|---|---|
| *The mean of all periods, in ms and µs* | *17; 60; 93* | *72; 229; 87* | *67; 170; 88* |
| A poller never rests | +8; +8; +3 | +8; +6; 0 | +2; +1; +1 |
| The loop's next runner gets the poster's thread | 0; −11; 0 | +9; +11; +1 | −11; −8; −2 |
| A huge page is joined once | | −16; −12; +1 | +14; +12; 0 |
| `SCHED_BATCH` | 0; +10; +1 | −1; −1; −2 | −2; −4; −3 |
| Two threads, three and three for a node without a copy | −19; −40; −3 | −10; −9; −1 | 0; −4; 0 |
| Eight threads for the sequencer's node, and not four | +11; +19; +3 | | |
| Submissions are 1 ms apart | −2; −3; −1 | +18; +13; −1 | +3; −2; 0 |

Fewer threads seem to help where nodes share a full machine, mostly by leaving cores to the load. To change their number as a node runs stops the world, and would slow its answer to a failover, so that was not built.
Most of the small trials and all of these did change it. One small one had a handover that nobody asked for, because the sequencer was taken for lost, and one of these had one for a slow replica. Neither was traced.

The three changes together, by turns with none for ten periods each, left other loads as they were. Twelve writers had a p50 of 11.9 ms against 12.2, on a host that withheld eight cores. A light load had 1.37 against 1.40, and a p99 of 3.0 against 3.2.

Huge pages were also joined halfway through one run. The nodes took 91 to 95 µs before and 92 to 94 after, while the load went from 63 to 67, so their gain is 4% at most.

## Wrong guesses

- **That the readers' bursts delay the answers.** A stripe server encrypts one batch for twelve readers at once, which takes 2 ms of a core. To do it for one at a time gained nothing.
- **That something goes through all the connections now and then.** The profile has only the joining of pages.
- **That the garbage has a source.** A calm append at a third of the size allocates 1,070 bytes. The largest share is a tenth, and a collection on the sequencer's node adds about 5 ms to the p99 of its 0.6 s.

## What stands in the way

The headline needs 24 of the 32 cores, and its latency is the wait for those. Sockets and readers take 88 of its 158 µs, nodes and clients together, and are near the bare program's.
Go's cipher runs at 2.8 GB a second, since it does not use the processor's wide AES instructions, and takes 11 µs. This kernel has no TLS of its own.

What is left to try is fewer messages and fewer goroutines in the mesh. Most of the threads that a node wakes are woken because Go's poller has found several connections ready at once. One goroutine for all the small frames would spare those.
Deciding was not split from replicating: it is 1.3 µs of the loop, and the split would add a hand-off to every batch.
