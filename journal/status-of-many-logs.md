# A status of many logs

- **Question.** With 10,000 logs, `status` and `/metrics` took seconds. How can a report on every log cost only what has changed?
- **Answer.** Each pass over the logs keeps a [checklist](../internal/log/virtuallog/checklist.go). A log that passes is left out until it is stirred, its chain changes, or the state of the nodes does.
- **Status.** It stands. The first report after a node changes still visits every log.

A profile showed no single cause: a report made about seven passes over all logs, and each was mostly cache misses and garbage.

| Change | What it spares |
|---|---|
| Checklists in the node's report, the diagnosis, the controller's problems and the repairer's count | The passes |
| One dormant log stands for those on the same replicas | A visit of each, to find which replicas to ask |
| A node reports no dormant log, and is asked only for the tails that will be shown | Encoding and decoding all of them |
| `Status` and `ListLogs` take a prefix and a page | Making and printing 10,000 rows |
| The logs' series bypass Prometheus's registry | Hashing and sorting 14,000 series on each node |

These were not measured apart. The figures are medians, of single runs with 10,000 logs. Five nodes and their clients shared three cores of a machine whose load average was 35 to 110, but under 10 for the run before the change.

| | Before | After |
|---|---|---|
| An idle cluster, one node asked: `/healthz` | Not run | 22 and 24 ms; the first call 0.3 s |
| What `status` asks for | Not run | 27 and 45 ms |
| `/metrics` | Not run | 80 and 98 ms |
| `/v1/status` with every log | Not run | 206 and 261 ms |
| 500 appends a second, which fills those cores, and all nodes asked at once: `/metrics`; all of `/v1/status` | 6.0 s; 11.5 s | 1.7 s; 3.0 s |

Two options lost by reasoning. A cached report would let `status --wait` pass on old news. Series for only the busiest logs would break the released dashboard and alerts, which count `switchyard_log_tail`.
