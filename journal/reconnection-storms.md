# Appends wait while thousands of clients connect

This is open, and has no test: it shows only under loads that are too large for CI. Benchmarks and the recorder found it. Nothing was lost.

| What was seen | The command |
|---|---|
| After all nodes lost power under 60,000 TLS clients, [appends waited 39 to 48 s](runs/peak-on-separate-machines.md), though the log had a sequencer after 6 to 8 s. Two runs | It needs separate machines, and that page has the method |
| With 60,000 TLS clients, [a kill cost 1.6 s on a quiet host and 7.7 s on a busy one](early-spares.md), and [once 15 s](headline-bottleneck.md) | `bin/benchmarks -secure -phases calm,kill-seq headline`, on 32 cores |
| With no fault, [20 appends waited up to 11.4 s](runs/pooled-path-attacked.md) as 2,000 TLS clients connected. Seen once | `make promises ARGS='calm --secure --seed 1504'`, on busy cores |

- **Cause.** Not traced. A connection costs about 1.2 ms of processor time, and handshakes compete with appends. Slow answers then make clients connect again, or make their spares early.
- **Not tried.** Only [a longer wait before an early spare](early-spares.md#a-longer-wait-before-a-turn-is-taken) has been tried, in runs that had no storm. First count the handshakes that are begun, refused and abandoned. Then try starting fewer while a node's appends queue.
