# Filling the next segment while the chain is written

- **Question.** Should appends go to the next segment before the chain has confirmed it?
- **Answer.** No. That saved 2 ms, and could leave data that nothing marks as dead.
- **Status.** Superseded: [a prepared successor](successor.md) is in the chain beforehand, and saves the same time.
- **Commits.** The experiment is `31ccbb0`, and the other side `1224977`.

A swap stops the writes, seals the segment, writes the chain, and starts again. Instrumented on a busy machine, a roll at peak
paused for about 4.5 ms: 1.1 to 1.6 for the seal, and 2.4 to 2.5 for the compare-and-swap. The larger part is a wait for the
metadata store in which the next segment's replicas do nothing.

The experiment (`31ccbb0`) sends appends to the proposed segment at once, and holds its commits until the chain confirms it.
If another proposal wins, the sequencer loses its warm table of writers. The other side is `1224977`.

Three alternating runs of 25 swaps at 150,000/s, each swap to other machines, on an otherwise idle 32-core virtual machine.
The figure for a swap is the worst wait of any append around it, in milliseconds.

| | Waits for the chain | Fills early |
|---|---|---|
| The median swap | 11.7, 11.5, 12.9 | **9.5, 9.7, 9.4** |
| The worst swap | 60, 15, 37 | 65, 12, 51 |
| p99 of the whole run | 9.6, 7.5, 9.2 | 8.6, 5.8, 8.4 |

**It is faster, by about the compare-and-swap**, and those 2.2 ms were the difference between meeting the target of 10 ms and
missing it. It does nothing for the worst swap: four runs of the six had a stall of 37 ms or more, whose cause was not traced.

**It was not kept.** The simulator rejected it within its first few seeds. It breaks the rule that a placement is in the chain
before a byte is written to it: a driver that dies leaves data that nothing marks as dead. Mending that needs another write to
the store, which is what the experiment set out to hide, or a new kind of garbage with its own collector. Either changes the
handover, and so needs the model first. The experiment was never put through the model.

So a swap waits for the chain, and pays about 2 ms for it.
