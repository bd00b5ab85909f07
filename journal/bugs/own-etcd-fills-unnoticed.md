# An operator's own etcd fills while `status` says healthy

Found in a review, an outage. **Fixed.**

- **How it showed.** Once etcd had reached its quota, `status --wait` passed, and `log create` and `swap` said "the node is silent". The second failover stopped the log.
- **Cause.** Nothing compacts an operator's own etcd, and no document said so. Refused writes were retried in silence.
- **Fix.** [The nodes watch its size](../own-etcd.md), check its limits when they start, and report a refusal in etcd's words. Their probes, which read a key outside `switchyard/`, now stay inside.
- **Tests.** `own_etcd_test.go` in `test/e2e`, and `TestProbesAndChecksStayInsideThePrefix` in `internal/meta/etcd`.
- **Cost.** Each node asks each endpoint for its status every 2 s, and before 3.6 for its metrics too. Each start puts an entry of 1 MiB through etcd's Raft log.
- **Attack.** With authentication turned on under running nodes, `trim` and `metadata backup` said that the store did not answer, and the backup advised `--store-lost`. They now give etcd's reason.
  `TestAnOwnEtcdThatRefusesReadsIsNotSaidToBeSilent`, in `test/e2e`.
