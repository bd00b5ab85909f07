# After a long outage, each machine that was still silent cost a client 10 s more

CLT13, a broken promise. **Fixed.**

- **How it showed.** 15,000 idle clients woke after a restart of the cluster, with one machine gone. Over 1% waited 10 s while the log served.
- **Cause.** A connection attempt is given as long as the outage has lasted, up to 10 s, and a client makes one at a time.
- **Fix.** Once an attempt is given more than 5 s, the machine has 2 s of that to accept the connection, which its kernel does however busy the node is. Only a node that has accepted gets the rest of the time, as [a frozen one did](frozen-node-after-long-outage.md).
  Python does the same, unless it is given `only_grpc`, where gRPC makes the connection and does not say how far it got.
- **Tests.** `TestAClientFindsTheNodesThatServeSoonAfterALongOutage`, in `test/e2e`, and `python/tests/test_outage.py`.
- **Cost.** More attempts during a long cut. A first try, with 2 s for every attempt, made a fourth connection in a pause of 5 s, which the fleet tests forbid.
