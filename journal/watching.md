# Metrics, probes and the dashboard

- **Question.** What do metrics and probes cost the append path, and a cluster with 1,000 logs?
- **Answer.** Counts are plain fields on the loop, and only the sequencer reports on a log. There are three probes.
- **Status.** It stands. `/healthz` has since become [the same survey as `status`](truth.md).
- **Commits.** `081affb` and `c73f143`; the alerts are `8ffc9ec`.

**Where to count.** Appends, waits and readers are counted in the gateway, on the loop, in plain fields: one clock
read and one bucket search for each request, and no atomic. Prometheus's own counters would cost several atomics for
each, and could not be sent to the node that serves the dashboard. The price is that the latency leaves out the time
before a request is let in; refusals are counted instead. The cost on the hot path was not measured.

**Series for each log.** A counter for each log at each gateway is 100,000 series for 1,000 logs on 100 nodes. Only
the sequencer reports on a log instead. With 1,000 logs on five nodes (one busy machine, medians of 21 requests):

| Request | Time | Size |
|---|---|---|
| `/metrics` | 4.8 ms | 48 KB, with 747 series of ours on each node |
| `/healthz` | 2.9 ms | |
| A log's activity, from all nodes | 4.1 ms | 14 KB |
| `/v1/status` | 22 ms | 119 KB |

A reader's lag cannot be a metric of its node: a node hears of the tail only while one of its readers asks for more, so
the lag of a stalled reader would stand still. The node reports the position, and the query subtracts.

**Three probes, not two.** A stuck swap must show as unhealthy, but it shows on every node at once. A liveness probe
with that meaning restarts the whole cluster, and a readiness probe takes every other log out of service. So `/livez`
and `/readyz` fail only for a node's own faults, and `/healthz` is for people. It has since become [the same survey as `status`](truth.md).

**The dashboard keeps the history, not the nodes.** It polls running counts and subtracts, node by node and run by
run. A ring of histograms on each node would fill the charts at once, but costs memory for every log whether or not anyone looks.

**What looking at it changed.** A long chain was first joined only where segments were alike in redundancy too. With
one of five nodes dead, that broke 170 segments into so many pieces that half the log fell off the track. A dead
node that was retiring counted as up. Grafana's "appends" read 1,463 a second beside 10,811 entries, because a client
joins appends into batches; the panel now says so.

**What was run.** Prometheus 2.42 checked the rules and evaluated them and every Grafana query against five nodes
under load, one of them killed. The tests only parse them and check their names, with a much smaller library. Grafana
itself has not drawn the dashboard.

**A wrong test.** The test of a half-done swap asked for it through the Go client, whose retries each stored the request
anew and so overwrote the swap back. It now asks once.
