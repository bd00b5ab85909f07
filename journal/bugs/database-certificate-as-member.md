# A database's certificate passes for a member of the metadata store, and writes any key

SEC3, access. **Fixed.**

- **How it showed.** The holder of a `certs --server-only` certificate listened at the peer port of a node that was down. The other members called it,
  and took a proposal from it.
- **Cause.** etcd calls its peers itself, and checked only the authority and the host. In its protocol the caller reads Raft's messages. The unit
  `switchyard-node` was checked only of those who called.
- **Fix.** A node's certificate has the further DNS name `switchyard-node`, which `switchyard certs` gives to nothing else, and both embedded etcds
  demand it of whoever they call. etcd cannot be told to check a unit, and to patch its transport would come too late: it calls its peers before it
  returns from starting.
- **Tests.** `TestADatabasesCertificateDoesNotPassForAMemberOfTheMetadataStore`, in `test/e2e`. `TestOnlyANodesCertificateHasTheNameThatEtcdDemands`,
  in `internal/transport/certs`.
- **Cost.** A format. Nodes' certificates must be issued again before the upgrade, and a node with an old one refuses to start and says so.
- **Attack.** Three nodes of `66ff66f` with TLS were upgraded in turn. With its old certificate a node refused to start, said why, and went back to the old binary. With new ones every append was served. By reading, no wildcard matches the name.
