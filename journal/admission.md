# One admission gate

- **Question.** How does a node keep one caller's flood of calls from slowing every other log?
- **Answer.** Every call takes a token from its principal's bucket for that class of call. A call beyond its share waits, and refusals are rationed too.
- **Status.** It stands. The target that no flood triples another log's p99 is missed by floods of the data class, of cursor moves and of TLS handshakes.
- **Commits.** `8d30885`, `9c38413`, `a754f12`.

## The problem

Only appends and reads had budgets. A token that could only read one log stopped another for 3 to 13 s, by making 32,768 cursors and then flooding `GetChain`.
A flood of `Status` raised the appends' p99 from 2 to 253 ms, and one of `/v1/openapi.json`, with no token, to 99 ms. Each earlier flood had been met by a limit of its own, so
the next method always lacked one.

## The options

Only the last was built. The others fail a requirement on paper.

| Option | Why not, or why |
|---|---|
| A limit on concurrent calls, as in Kubernetes' API priority and fairness | Streams, long polls and a `status` that waits for a dead node all hold a seat for long while costing nothing. And four seats of a cheap call still keep the loop busy all the time |
| A rate, with a refusal beyond it | The attacker asks again at once, and the node spends whole cores on refusals |
| A rate, waited for in the goroutine that reads the connection | It needs no queue. But a Python client's append stream shares that connection, and would stall behind a `status` that someone else's flood had delayed |
| One bucket for each principal, with a cost for each method | Without access control everyone shares it, so a flood of `status` would keep writers from reconnecting after a failover |
| **A bucket for each principal and class, a fair queue behind it, and a bucket for refusals** | A caller that waits for answers is slowed for nothing. One that does not fills the queue, and its connection is then held up for each refusal |

Three ways round the gate were closed. A cancelled call keeps its place in the queue, or starting and resetting calls would be free. Each request on a stream of reflection counts as a call.
And an append or a read that names an unknown log asks the metadata store, so such lookups have the metadata class's rate, for the whole node.

The data class's burst is set by the clients, and not by what is safe: 60,000 that share a token must be able to open their streams at once. So an attacker also has 65,536 calls
at full speed, and then 50,000 a second at each node.

`TestEveryCallPassesTheAdmissionGate` takes its floods from the servers' own lists of methods and routes.

## Floods, measured

`TestBenchmarkFloods` ran on `0b90830`, on one machine of 32 cores. Five nodes with TLS and a load of 20,000 appends a second had 24 cores, and the attacker had the other eight, with 200 callers at each node.
It held an admin's token for another log, which had 1,000 cursors. Each flood was measured once, for 2 s, against the median of three calm runs of the same cluster, which was between 4.7 and 8.2 ms.
A request names its log and nothing else, so the appends among them are refused as malformed.

The target is that no flood triples the other log's p99. **It is missed: 66 of 77 floods stayed below that, and 11 did not.**

| Flood | p99, as a multiple of calm |
|---|--:|
| The three that were known: `GetChain`, `Status`, `/v1/openapi.json` | 1.3, 2.3, 1.2 |
| Five floods with no token | 0.8 to 1.3 |
| Cursors, trims, `Identify`, creating and deleting logs | 0.6 to 1.4 |
| `Read` by gRPC, 44,000 a second; by HTTP, 24,000 | **9.7; 3.2** |
| Appends by HTTP, 97,000 a second; tail checks by HTTP, 75,000 | **7.7; 5.7** |
| `Health.Watch`, 97,000 a second | **3.5** |
| `Append` and `Read` on direct connections, about 4,600 a second, each with a TLS handshake | **4.6, 4.9** |
| `Swap` by gRPC; by HTTP | **14.5; 4.4** |
| `SetPolicy`; `VouchNode` | **3.4; 3.0** |

The worst p99 of all was 79 ms. The last row is probably noise: every figure in the second half of that run was raised, and `VouchNode` is refused exactly as other methods that measured 1.0.

The data class's floods all stayed within their share. A share that stopped them would be a few thousand calls a second, with a burst to match, and honest clients need more.

## What those floods have in common

The benchmark was run again with less room: the nodes and the load had four cores, and the attacker two, on a busy machine with the data in memory. One pass over 79 floods had **26 at three times the calm p99 or more**.
But the calm p99 itself went from 8 ms to as much as 30 within a run, so each flood is now compared with a calm window just before it. Twelve floods were then measured three times in that way.

| Flood | Multiple of calm | Cause |
|---|---|---|
| `VouchNode`, `Status`, `GetRedundancy`, `Identify`, `Trim`, `SetCursor` without a name | 0.5 to 2.6. The single pass had given 3.0 to 5.5 | Drift |
| `Swap` by gRPC; by HTTP | 1.5 to 1.9; 1.1, 2.6 and **3.1**. Before the fix 11.4; 10.2 | Fixed, see below |
| `SetPolicy` | 0.7 to 1.9. Before, 2.2 and 3.5 | Each one changes a chain. It now has the lowest rate |
| `Tail`. The rest of the data class was measured only in the single pass | **4.5 to 4.9**. The rest **4.3 to 37** | Load within the share |
| Moves of a cursor, 4,000 a second by HTTP | **7.3 to 12.9** | Load within the share: each is a transaction in the metadata store |
| A stranger's direct connections, 2,200 a second | 2.8, 2.8 and **3.1**. In the single pass 10 and 15 | A TLS handshake comes before the gate |

**Swaps were a thundering herd.** A chain has room for one request. All that waited for it asked the metadata store at every change to the chain, and then raced, so with 200 waiting each swap cost 51 requests.
A node's requests for a log now take turns, and a swap costs 4. The flood by HTTP makes about 60 swaps a second, where it made 13.

**The rest is not a leak in the gate.** A principal may make 250,000 data calls and 2,500 cursor moves a second across five nodes, because honest users need that, and such a load takes most of four cores.
Fixed rates cannot both allow that and protect a neighbour on a small machine. It would take a share that shrinks while the node is busy, or one that an operator sets for each principal. Neither was built.

Three things have no bound yet: handshakes, which come before the gate; the cost of one `GetChain` on a chain of many thousand segments; and the config database's own port.
