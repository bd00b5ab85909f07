# Slowness is waiting

- **Question.** After a pause of 60,000 clients, why does the backlog outlast the pause many times over?
- **Answer.** The remedies for overload added work: refusals, new connections, and appends that were held back and then queued again. Now a backlog waits where it is, and clients move only on the cluster's verdict or after seconds.
- **Status.** It stands.
- **Commits.** "credit: refuse no writer with tokens while its log advances", "grpcapi: move light clients off a busy sequencer's node, and log slow appends" and "client: after an outage of every node, connect patiently and leave the spares for later".

## The problem

A review by a model froze all nodes for 5 s under 60,000 TLS clients at peak. The benchmark's callers call again after half a second, so the backlog is 1.4 million appends, and up to 270,000 a second only hold it level.
One run refused 107,000 streams, and the clients dialled 188,000 times. Only 2% of the appends were duplicates, so the waste was in connections and in reading what was then refused.

| The review's trials, one run each | Dials for each client | Drained |
|---|--:|---|
| Unchanged, two runs | 3.1, 0.4 | Not in 60 s |
| No refusals, no turns, and clients that wait 15 s | 0 | Not in 35 s |
| Those, and readers that yield and keep their servers | 0 | In 8.4 s |

## What changed

| Rule | Before | Now | Its own gain |
|---|---|---|---|
| A writer with tokens waits for credit | Refused after 6 s, or 1 s without an answer in its log. A list kept its place | For as long as the log advances. The list is gone | With the next row, 0.12 dials for each client in a blackout. The backlog still stayed |
| A client whose node and spare are both silent tries a third | At an even random time within 6 s | At the latest of three such draws | In virtual time, 1,017 of 2,000 clients dialled in a pause of 4.9 s. An eighth do now |
| A quiet writer holds its next append back | Once its oldest has waited 200 ms | After 1 s | What is held back waits for one answer and then for its own. The review measured this with the idle writer's question: kills at a quarter of the size went from 402–1,355 ms to 249–529 |

Callers without tokens are still refused within seconds. They do not send again by themselves, so a refusal tells them something. Memory bounds what waits, as before.

**[Turns](taking-turns.md) stay**, though the review's prototype had none. Without them one round of whole backlogs takes 25 s on slow links, and a writer would starve for that long.

## The blackout at full size

Each row is one run of `blackout` with 60,000 TLS clients on 32 cores. The first six had a prototype of the readers' yielding where it says so, and no refusals.

| Variant | Appends a second while it fell | The least backlog, and when |
|---|--:|---|
| Readers do not yield | 200,000 to 270,000 | It never fell |
| They yield | 320,000 to 400,000 | 333,000 after 8 s |
| They yield, and there are no turns | 310,000 to 405,000 | 200,000 after 8 s |
| They yield, and small requests queue too while hundreds of streams wait | 350,000 to 440,000 | 105,000 after 8 s |
| The same, and turns begin after 0.3 s | 370,000 to 470,000 | 90,000 after 7 s |
| That, but readers do not yield | 220,000 to 310,000 | 974,000 after 10 s |
| **The product: its own yielding, and small requests go first** | 370,000 to 510,000 | **Gone after 6.6 s**, with none unsent, 0.05 dials for each client, and a worst append of 10.4 s |

Making small requests queue was not kept. It would let a crowd hold up a light writer, and the product drained as soon without it.
One more run gave the queue all of a crowded log's credit, with the data in memory. It served 200,000 a second and never drained, and its two changes were not run apart.

**The disk then sets a limit.** In the first six runs the rate fell to about 115,000 a second after 2.65 million entries, whatever the backlog, and the backlog grew again. A later run showed the
shared disk writing 370 MB/s then, beside nine idle cores, where it had written 1,100 to 1,600. The likely cause is that this virtual disk is slow on blocks that it has never written, and nothing is trimmed while the readers are behind. That was not tested.
In the product's run **the readers were not level 22 s after the drain**.

| Other cases, one run each | Result |
|---|---|
| `herd` | The worst append took 368 ms when calm, 348 in a swap and 552 in a kill |
| `power-cut`, with own cores, after two other faults | The first answers came after 5 s, at 5 dials for each client. The worst append had taken 23 s when the run was cut off, and the backlog was growing again at that limit of the disk |
| `more-clients` | **Overloaded when calm**: 99,000 appends a second, and a worst append of 19 s in a kill. Its 22 load processes each read the whole log, and took 55 s to connect. The cause was not traced |
| Swaps, a kill and a freeze at peak, with own cores and `-stages` | 123, 496 and 376 ms, beside a calm p99 of 56. The pauses were 126 and 161. In the kill the slowest 1% waited 90 ms to be read by their next node, and 72 for the commit |

## When every node is killed

`power-cut` ran with 6,000 TLS clients and five nodes on four cores of a busy machine, with a counter on each of the client's attempts. Nearly all clients had connected 5 s after the start. For the next 10 to 25 s they made 3,000 attempts a second for their spares, and nearly all timed out.

1. **The spread was zero.** A node derives it from its number of clients, and had none. Now one response lowers a client's spread by an eighth at most.
2. **An attempt for a spare had 0.7 s**, though nobody waits for it. It timed out behind the others, had cost its handshake, and was made again. Now it has the spread too, up to 3 s.
3. **The spread allows for two nodes' clients, and not for all.** After a wide outage the spares wait for twice the spread, and are then spread in proportion to the number of nodes.
4. **Each client made about 20 attempts in the second for which the nodes were down**, and kept them from starting. From the fourth attempt on, a large fleet pauses for longer and gives each attempt longer.

| All four together | Dials for each client | The worst append, s | Drained after, s |
|---|--:|--:|--:|
| Before, two runs | 21.7, 19.4 | 22.0, 12.4 | 36.2, 18.7 |
| After, one run | 8.8 | 7.7 | 10.7 |

The cost is that after such an outage a large fleet has no spares for 15 to 50 s. A node that freezes then is left after 1.5 s of silence.

## Light clients leave the sequencer's node

A ninth of the clients used the sequencer's node, whose loop is the fullest. That node now [asks them](../internal/serve/grpcapi/easing.go) to change places with their spares.

| Option | Verdict |
|---|---|
| Say `leave`, which every released client obeys | Not built. It ends the calls in flight, and a client with one endpoint would connect again and again |
| Each client avoids the node that its answers name | Not built. Every swap would move 7,000 clients, and a client cannot see whether the others have room |
| The nodes report their free files | Not needed. A client makes its new spare at the node that it left, so each node keeps its number of connections |
| **The node asks while its loop is clearly the busiest** | Chosen. It needs no rule for three nodes or for many logs, where the loops are soon even |

It waits for 3 s of that, and for 20 s after a node has come or gone, so it does nothing for a sequencer that is killed just after a swap. Only the Go client obeys. Its gain has not been measured alone.
