# A slow disk under the `etcd` protocol's leader stops its logs for half a minute

SUITE1, an outage. **Fixed.**

- **How it showed.** With one disk at 800 ms an fsync and every majority intact, no log on `etcd` took an append for 11 to 39 s. `verify` met it in two seeds of eighteen, 900006 and 900012.
- **Cause.** The other members depose such a leader, but one did not try while its last read of the memberships had failed. That read waits for the slow leader, so the remedy turned itself off when it was needed.
- **Fix.** A member stands whether or not the cluster answers it. Raft's pre-vote keeps one that is cut off from disturbing the rest. The metadata store runs the same code.
- **Tests.** `TestLogsOnEtcdServeWhileTheDiskOfItsLeaderLimps`, in `test/e2e`. It is a race: without the fix it failed 10 runs of 13.
- **Cost.** None.
