# gRPC or framed TCP between nodes

- **Question.** Should nodes speak gRPC to each other, as clients do?
- **Answer.** No. Framed TCP takes a sixth less CPU at peak, and 0.2 ms less for a lone append.
- **Status.** It stands.
- **Commits.** Framed TCP is `1224977`, and gRPC streams are `feffc1c`.

Clients speak gRPC, so using it between nodes too would leave one protocol and less code of our own. But every append crosses
the mesh at least four times, and the mesh is where a frame's bytes are copied or not. So it was built both ways.

The gRPC version (`feffc1c`) was given a fair chance: one stream on a connection of its own for each lane, a codec that copies
nothing on the way out and once on the way in, no protobuf, and static windows of 64 MiB. Framed TCP is its parent, `1224977`.

Three alternating runs each, on an otherwise idle 32-core virtual machine. Latencies are in milliseconds; cores are for five nodes.

| | Framed TCP | gRPC streams |
|---|---|---|
| 1,000/s for 5 s: p50 | **0.89, 0.97, 1.04** | 1.58, 1.17, 1.20 |
| the same: cores | **1.38, 1.50, 1.61** | 2.26, 1.83, 1.92 |
| 150,000/s for 5 s: p50 | 3.3, 2.9, 2.9 | 2.9, 3.1, 3.3 |
| the same: p99 | 5.2, 4.6, 4.6 | 4.6, 5.0, 5.3 |
| the same: cores | **2.36, 2.32, 2.32** | 2.71, 2.79, 2.81 |
| Maximum throughput for 6 s: thousands a second | 751, 772, 742 | 664, 621, 745 |
| the same: the largest node's MiB | **303, 343, 357** | 415, 393, 384 |

**Framed TCP stays.** gRPC costs about a fifth more CPU at peak, and about 0.2 ms of a lone append's 1 ms. Its median maximum throughput
is 12% lower, though its best run matched TCP. At peak the latencies cannot be told apart.

That is a smaller loss than a transport of our own might lead one to expect. A system without a target for CPU could well
choose gRPC. Where the extra goes was not profiled.
