# Going back to a node that has restarted

- **Question.** A kill under 60,000 clients is followed by seconds of slow appends, and each later kill is worse. Do the new spares' handshakes cause that, and does it matter that clients never return to a node?
- **Answer.** On a quiet machine the handshakes are a small part, and making them yield gained nothing in a kill, though it did after a loss of power. The imbalance matters, so the clients of a large fleet now go back.
- **Status.** Both stand, in the Go client alone. The targets of 200 ms for the median kill and 500 for the worst are **missed** by these changes.
- **Commits.** `7ffcad53` has both. The yielding was removed, and then put back for the sake of `power-cut`.

Unless it says otherwise, a figure is of 60,000 TLS clients and nine nodes on a quiet 32-core machine with `-own-cores`, in ms.

## The imbalance

A restarted node stayed empty. Each fault so added an eighth to the others, and after five faults they had no descriptors left for spares.

| The victim's open files, fault by fault | |
|---|---|
| Before, in kills | 13,700, 15,200, 16,800 |
| Before, in kills that are each followed by a freeze | 15,000, 16,700, 17,300, 18,100, 18,200 |
| After, in the same | 13,400 to 14,600 |

| Option | Verdict |
|---|---|
| All new spares go to the restarted node | It is seldom back in time, and [could not take them](early-spares.md) when it was. It would also get no appends |
| A full node asks clients to use their spares | None of those is at the empty node |
| Every client keeps to the first nodes of its own order | It would undo [the moves off a busy sequencer](waiting.md#light-clients-leave-the-sequencers-node) |
| **A client remembers the nodes that it has lost, and goes back once they are up** | Chosen. It needs no new field, and the empty node makes all the handshakes |

[The client](../client/home.go) connects first, turns its spare's watch to the new node, and only then closes the old connection. So it always has a spare, and a writer sends nothing twice.
It stays if a read or a single call is waiting, if the nodes have only a few hundred clients, or if that node failed again within a minute of its last return.

| The worst append of a kill and of a freeze 5 s later, the lower first. One run each | First pair | Second | Third |
|---|---|---|---|
| Without going back or yielding | 332, 534 | 829, 852 | 782, 2,422 |
| With both | 451, 577 | 492, 1,549 | The run's time was up |

The 1,549 came with a handover that nobody had asked for, and was not traced. These runs are too few to show a gain in latency: only the files do.

In runs of ten kills, `94f429be` reached 18,200 files, and its last two kills took 2.1 to 4.1 s. A build with going back, yielding and other work stayed under 15,100, and its last two took 0.3 to 0.6 s.
But each of its three runs had a handover that nobody had asked for, and one had appends wait 16 s. The handshakes and collections of a restarted node may have a part in that.

**Cost.** A fault takes about 26,000 handshakes and not 13,000, over 20 s and not 7. A node that fails twice, over a minute apart, costs its clients a second failover.

## Yielding

[A client puts its turn off](../client/backlog.go) for a third of the spread, up to four times, while its last answer has taken over twice its usual time and 50 ms, or other clients of its process wait to connect.

| Three kills in a run | The worst append in the first second | The worst after it |
|---|---|---|
| Neither change | 493, 482, 782 | 335, 738, 8,431 |
| The same, again | 324, 476, 368 | 189, 1,303, 338 |
| Going back alone | 306, 471, 432 | 534, 402, 619 |
| And yielding, with a margin of 50 ms | 642, 509, 489 | 1,057, 434, 376 |
| With a margin of 5 ms, at 78% of the size on another machine | 576, 562, 495 | 450, 555, 728 |

With 5 ms the dials fell from about 2,000 a second to 650, **and the p50 stayed at 40**. It fell to 10 only nine seconds after the kill, with 1,500 dials a second still going on. With 50 ms the turns that had been put off came back together, at up to 4,000 a second.
Either way clients were without a spare for longer. My guess had come from runs in which other programs took some of the load's cores. There the load was late, and not the nodes.

So I removed it. But at 78% of the size, `power-cut` then left clients unanswered for 29 s, with the load processes full of spares' handshakes. With it put back, that was about 20 s. These are one run each.

## What a handshake costs

In a profile of 10,000 a second, the client's TLS took about 0.34 ms of a core and the node's 0.45. About half of each is the key exchange, which a resumed session repeats. With the sockets and the first call, a connection takes about 1.1 ms.
A handshake allocates 140 KB at both ends together if it is resumed, and 160 KB if not. The only large saving would be to drop ML-KEM, which is less safe.

## What is left

- **Collections probably cause the later peaks of 300 to 400 ms.** In those, an append waits at every stage on its gateway and at none on the sequencer. A node with 14,000 connections and two cores took 250 to 750 ms to mark its heap, with one of four threads given to that.
  A restarted node collected eleven times in its first 15 s. The peaks were not matched with the collections one by one.
- What holds the p50 at 30 to 40 for nine seconds was not found. The readers were up to 1.5 s behind for the first four.
- Python, Rust and Java do not go back. Nor does a client that left a busy sequencer.
