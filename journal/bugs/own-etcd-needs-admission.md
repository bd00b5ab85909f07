# A restore with TLS never reaches an operator's own etcd

Found by a model testing the operator's tools, a hang. **Fixed.**

- **How it showed.** etcd's certificate was from `switchyard certs`, so the nodes had no `--metadata-certs`. After a restore no node became ready.
- **Cause.** That certificate looks like a node's, and a restored node closes its connections to nodes that have not been admitted.
- **Fix.** A connection that a node makes to an operator's etcd needs no admission. A retired node's certificate is still refused there.
- **Test.** `TestARestoreReachesAnOwnEtcdThatHasTheClustersAuthority`, in `test/e2e`.
