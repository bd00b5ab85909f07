# One silent name server locks clients and restarted nodes out

Found in a review, an outage. **Fixed.**

- **How it showed.** With the first of two name servers silent, a lookup took 5 s. New clients reached no node in 30 s, and said "the node is silent". A restarted node stayed out for up to a minute.
- **Cause.** Each lookup was part of a connection attempt that had 1 to 5 s, and was given up with it.
- **Fix.** [A lookup outlives the attempt](../dialling.md), and its answer is remembered. Errors and `status` name a lookup that has failed or has not been answered.
- **Tests.** `TestNodesAndClientsCopeWithSlowLookupsAndSilentAddresses` in `test/e2e`, those of `internal/transport/dial`, and `python/tests/test_dial.py`.
- **Cost.** While lookups are slow, an attempt to connect waits up to 100 ms for one. With `only_grpc` and a host name, Python makes one more connection to choose the address.
- **Attack.** A node that started while its name server failed logged only that it was held back, and advised `node vouch`. It now logs the lookup.
  The Python client could not use TLS with a host name that ends in a dot, as is common in Kubernetes. `test_a_host_name_may_end_with_a_dot`.
