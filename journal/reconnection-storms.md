# Appends wait while thousands of clients connect

This is partly fixed, and the rest has no test: it shows only under loads that are too large for CI. Benchmarks and the recorder found it. Nothing was lost.

| What was seen | The command |
|---|---|
| After all nodes lost power under 60,000 TLS clients, [appends waited 39 to 48 s](runs/peak-on-separate-machines.md), though the log had a sequencer after 6 to 8 s. Two runs | It needs separate machines, and that page has the method |
| After all nodes froze under that load, [the backlog outlasted a minute](runs/cost-of-witnessed.md) in one run of three | That page has the method |
| With 60,000 TLS clients, [a kill cost 1.6 s on a quiet host and 7.7 s on a busy one](early-spares.md), and [once 15 s](headline-bottleneck.md) | `bin/benchmarks -secure -phases calm,kill-seq headline`, on 32 cores |
| With no fault, [20 appends waited up to 11.4 s](runs/pooled-path-attacked.md) as 2,000 TLS clients connected. Seen once | `make promises ARGS='calm --secure --seed 1504'`, on busy cores |

To trace it, three nodes shared one core, and the clients had three others. The work did feed on itself.

1. **Most attempts were refused.** A handshake that had no turn within 400 ms was closed, and its client came back within a second. For 16,000 connections, 8,000 clients dialled 165,000 times, and the nodes made about 330 handshakes a second.
   Now [it waits](../internal/transport/certs/pace.go) for up to 4 s, and leaves the queue when its client hangs up. The latest goes first, so that no turn is spent on a client that is about to give up.
2. **Half of the handshakes were for spares**, while other clients had no connection at all. A node now tells each new client its backlog of handshakes, and all three clients put off their spares for that long.

| One run each | Before | After |
|---|--:|--:|
| 4,000 TLS clients append in the same instant each second, with deadlines of 700 ms. The longest without an acknowledgement, as they start | 15.0 s | 7.0 s |
| The same, when all nodes are killed for 2 s | 20.2 s | 10.8 s |
| The same, in a swap, or when the sequencer is killed or paused | 1.2 s | 1.8 s |
| 8,000 TLS clients start at once | 31 and 35 s | 20 s, with half of today's wait for a spare. The first change alone gave 30 s |

Without TLS, 8,000 such clients were served within 8 s of a kill of all nodes.

- **What failed.** At first the node closed an abandoned connection in the usual way. The clients had hung up first, so their machine kept each port for a minute, and the load processes stalled for seconds at a time. The node now resets such a connection, which ended that.
- **Cost.** After a storm a client has no spare for up to four times as long as the node's queue takes, or a minute. A second fault then costs it 1.5 s.
- **Tests.** `pace_test.go` in `internal/transport/certs`, and `TestAClientMakesNoSpareWhileOthersWaitForTheirHandshakes` in `client`, which has a namesake in Python. The reset and Rust's wait have none.
- **Later**, the Go client's spares proved to make [a storm of their own](waiting.md#when-every-node-is-killed), which is mended.
- **Later still**, [the clients of one process proved to waste each other's handshakes](bugs/crowd-redials.md), which is mended in Go.
- **What is left.** A connection still costs the nodes 1 to 2 ms of a core, so enough clients on few enough cores wait over 10 s. The first table's loads have not been run again.
