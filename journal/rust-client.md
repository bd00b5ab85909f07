# The Rust client

## The problem

Many database teams write Rust. A trial client that followed the documents took 531 lines and was far from complete. Without a spare connection it passed every kill, and stalled 23 times longer than Go's on a freeze.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Transport | gRPC, which matched the direct transport in the trial | The direct transport too |
| Stubs | A build script compiles the `.proto` files with protox | Checked-in stubs, which every change of the API would outdate; a system `protoc` |
| Connections | Tonic's stubs on hyper's own connection | Tonic's channel, which reconnects by itself and has no call that closes it |
| The router | One task of straight-line code, whose waits are cancelled by `select!` | The six explicit states of the Go and Python routers |
| Sending | The connection takes requests from the writer's queue when it can send | A channel between the two, which would be a second queue |
| Reading | A task fetches one response ahead | Polling the call from `next`, whose timers would count a slow caller as a silent node |
| Cryptography | aws-lc-rs, which is rustls's default | ring, which was tried first. Rustls has deprecated that provider |
| What the SQLite example logs | Pages from SQLite's WAL, so that files can be compared whole | Statements, which differ on `random()`; changesets, which miss the schema |

## Speed

The first figures are from a busy machine, with the nodes and the client on two cores. The first version had 0.66 of the rate of Go by gRPC for pipelined appends of 100 B, which was its worst gap.
The table has the client's CPU for each of 1.5 million such appends, in three alternating runs.

| Version | Median ns | Range |
|---|--:|--:|
| A channel for each send's answer, and entries kept as the caller gave them | 690 | 670 to 740 |
| Joined sends share one answer | 590 | 570 to 600 |
| And entries are encoded into one buffer as they are queued | 420 | 390 to 440 |
| Go by gRPC | 390 | 380 to 400 |

That last change is one more copy. With entries of 64 KiB it took the CPU from 166 to 188 µs each, where Go took 122.

A heavy writer also moves to the sequencer's node, as Go's does. The gain of that alone was not measured.
With it, in three runs, Rust had 0.81 to 1.02 of the median rates of Go by gRPC. Its median pause was 1.04 times Go's in a kill, 1.00 in a freeze and 1.27 in a swap, where the runs of each ranged from 29 to over 90 ms.

On a quiet machine, `make bench-interfaces` then gave these medians. Rates are entries a second, from three runs.

| | Lone, 100 B | Lone, 64 KiB | Pipelined, 100 B | Pipelined, 64 KiB | Read, 100 B | Read, 64 KiB | Kill | Freeze | Swap |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Go | 940 | 739 | 3,920,000 | 9,181 (2,893 to 9,296) | 3,770,000 | 13,296 | 19.1 ms | 17.9 ms | 3.9 ms |
| Go by gRPC | 906 | 699 | 3,470,000 | 6,622 (2,753 to 9,356) | 5,580,000 | 11,441 | 18.7 ms | 17.9 ms | 4.4 ms |
| Rust | 916 | 647 | 5,900,000 | 3,461 (2,499 to 9,192) | 5,070,000 | 11,715 | 20.3 ms | 18.7 ms | 4.7 ms |

The aim was 0.8 of the rates of Go by gRPC, and at most 1.2 times its pauses. Pipelined appends of 64 KiB missed it, at 0.52. Every client's runs of those varied threefold, for a reason that is not known.

## Wrong guesses

- Keeping the caller's `Bytes` looked free. For small entries it cost more than a copy.
- The encoder first put a batch's entries after its other fields. That is valid protobuf, but a node's quick decoder takes only entries that come first.

## A trial from outside

A program in a project of its own used the client, from a git URL, for 80 s on three nodes. It had plain appends, pipelined and named writers, three rival leaders and two followers, and dropped futures and writers at random.
Meanwhile there were three kills of a node, two of all nodes, seven freezes of a node, three of the program, and 38 swaps. The logs agreed with all 328,011 acknowledged, 9,710 refused and 7,671 abandoned batches, and no two of 367 terms shared a fence.

The client ignores `loss_mark` and `crowded`, and neither can cost a right answer. The first only lets the Go client skip a question to the log, which this client always asks. The second is for fairness.
