# Draining, against a begin with batches in flight

- **Question.** Should a planned handover wait for the old segment's batches in flight, or send the successor's begin at once?
- **Answer.** It waits. Not waiting saves half an fsync on paper, and nothing that could be measured in a swap. What clients felt was three other delays, which are gone.
- **Status.** It stands.
- **Commits.** Draining is `424289b`, and the client's part is `8193293`. The begin with batches in flight is `3f6c5bd`, which was not kept.

## Counting first

A swap cost about 3.5 ms beyond a calm window, and real runs were too noisy to say why. So a test in the simulator makes either the fsyncs or the round trips take 40 ms, sends a steady stream
through a gateway, and counts what a handover adds to the worst latency. Three seeds agreed to within a tenth.

| Design | A roll: fsyncs | Round trips | A swap: fsyncs | Round trips |
|---|---|---|---|---|
| Draining, as it was | 1.5 † | 0.95 | 1.55 † | 2.4 |
| **Draining, as it is** | 0.5 | 0.9 | 0.55 | 1.4 |
| The begin with batches in flight | 0 | 0 | 0 | 1.0 |

† I could not explain why these stayed at 1.5 after the first change, until I found that the simulated disk keeps so few files open that it had closed the successor's. That is one fsync of the figure, and the row was not measured again without it.

Draining lost time in two places. Gateways heard of the successor only when its begin had been sent, and the appends that then arrived waited for a second fsync behind the begin. Now the old sequencer redirects
the gateways as it stops, and the begin is a batch of the appends that are waiting. A gateway resends everything, which keeps each writer's order, and still takes the old sequencer's acknowledgements. It takes no refusal from
there, since the same append may land by the new stream.

## Real processes

Five nodes and the load shared a busy 32-core machine, at real-time priority, with the data in memory and 0.6 ms added to each fsync. The load was 150,000 appends a second of 1 KB with 12 readers. The builds ran by turns.
A figure is the median, over 20 swaps or 6 rolls, of the worst latency around the event, and after it that of as many calm windows, in milliseconds.

| Design | Swaps that move the sequencer | Rolls |
|---|---|---|
| Draining | 7.5 (5.4), 6.9 (5.4), 7.3 (5.3) | 6.7 (6.8), 5.3 (5.3), 5.4 (4.6) |
| The begin with batches in flight | 7.1 (5.2), 7.0 (5.5), 7.9 (5.3) | 5.3 (5.9), 4.9 (5.8), 5.0 (4.8) |

I had expected the swaps to gain the whole drain, which took 2 ms. They gained nothing, because the worst append came some 20 ms later, when the writer moved to the new sequencer's node. It dropped its
old stream, and with it the acknowledgements that were about to arrive. Now it takes those first, as a gateway does. By turns again:

| Design | Swaps that move the sequencer |
|---|---|
| Draining | 6.7 (5.2), 6.9 (5.0), 7.1 (5.5) |
| **Draining, and the writer hears its old stream out** | 5.8 (5.0), 6.7 (5.6), 6.3 (5.0) |

One of the 120 swaps without the client's change took 104 ms, which is the drain's timeout. It did not recur in 150 traced swaps, and I do not know its cause.
The begin with batches in flight was not measured together with the client's change.

## Why draining stayed

The alternative makes a roll about 0.6 ms better, where draining is already within a millisecond of calm. Against that:

- A committed begin no longer decides. Whoever finds one must also seal the old segment, and a rebuild from the disks needs two more rules, which `3f6c5bd` lacks.
- If the old segment does not commit its last batches, the whole attempt fails, where a drain just ends at the commit point. Six of the simulator's scenarios failed or hung, most of them with slow links. Mending that needs draining as a fallback.

**So the aim of one added round trip for a swap is missed**, at 1.4.
