# A rollout outruns the caches of names

Found in a review by a model, a stall. **Fixed.**

- **How it showed.** In an imitation of Kubernetes, each machine cached names for 30 s, and each pod was replaced once the last was ready. Appends waited up to 17 s on `quorum`, and 35 s on `etcd`.
- **Cause.** `/readyz` passed once one peer answered, while the others still had the pod's old address. The manifest relied on `minReadySeconds`, which evictions ignore.
- **Fix.** A node that starts is ready only once it is linked, both ways, to every node that some other hears and that the cluster has not lost. With that alone, the longest waits in one run were 0.8 and 1.3 s.
  No node can see a client's cache, so the manifest's probe also waits 30 s.
- **Not chosen.** Readiness that means "the cluster is healthy" would take every node out of a load balancer when one dies. So would this rule, for a while, if it were checked at every probe: a pod's restart would make its peers unready. It is therefore checked only until it first holds.
  A delay alone guesses how long names are cached.
- **What is left.** A node that starts beside a cut link stays unready until the link is back, though it serves. Readiness does not wait for repair, or for an etcd member to catch up.
- **Tests.** `TestARestartedNodeIsReadyOnlyOnceEveryLivePeerReachesIt`, in `test/e2e`, and `TestOnlyANodeThatTheClusterStillUsesIsUnmet`.
