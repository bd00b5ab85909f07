# A retired machine's key still opens every port

A4.7, access. **Partly fixed.** Clients still take the key for a server's.

- **How it showed.** It was a known limit: a node's certificate stayed good until it expired, so the key on a machine that had left could write to the
  metadata store and make access tokens.
- **Cause.** Every port checked the authority and the unit, and none whether the node was still one of the cluster.
- **Fix.** A name is never used again, so each node refuses the names that have retired: on new and open connections of the mesh, both etcds and HTTP,
  and for `--as-node`. It begins 5 s after it hears, and keeps the list in its data directory. A database replica does not hear of retirements, so it
  takes no node's certificate at all, which was never documented. The key can still pose as a server at its own hosts, to clients and to an etcd that
  calls there, so a leaked key still calls for a new authority.
- **Tests.** `TestARetiredMachinesKeyOpensNothing`, in `test/e2e`.
- **Cost.** A further field in `node.json`. With certificates, a retired node that is started again waits for the store, where it used to exit with
  the reason.
- **Attack.** Traced through the mesh, both etcds, HTTP, gRPC and the direct transport: each refuses the name. A replica goes by the common name alone, so it let a node's certificate in if `--client-grant` had the same name. It no longer does.
- **Attack.** A tester of the tools restored a backup from before a retirement. The nodes took its record for the store's word that the node serves, and let the key in for 5 s, in which it made an access token.
  Now only a node that has joined the store is taken off the list. A node on a new disk also waited the 5 s, however old the retirement. It now waits only for one that happens while it runs.
  `TestARetiredMachinesKeyOpensNothingAtANewDiskOrAfterARestore`, in `test/e2e`.
- **Attack.** A tester of the fixes restored a backup from before a retirement, with one new disk, while the retired machine ran. It joined through that disk before the manifests had told the store, and the others then took it off their lists.
  Now the initial members pool their lists as they found the cluster, and every other node gets that with the charter, before it opens a port. `TestARetiredMachineDoesNotJoinARestoreThroughANewDisk`, in `test/e2e`.
  If no initial member's disk knows of the retirement, a node that does know keeps refusing the name, unless that is an initial member, and `status` says to retire it again.
- **When every record is lost.** A restore whose backup and initial members knew nothing of a retirement took the key. We had called that unfixable, because they hold the same bytes as if the node had never retired.
  That only rules out a list of names to refuse. A restored cluster now keeps [a list of names to accept](../../node/admit.go): its initial members, and those given to `node admit`.
  Three other designs were weighed and not built. Refusing only the backup's nodes misses one that joined and retired after the backup. Accepting certificates issued after the restore rests on clocks, and on how far an authority backdates.
  A list given to `metadata restore` cannot name next year's nodes. The cost is one command for each node that joins a restored cluster with TLS.
  `TestARetiredMachinesKeyStaysShutWhenEveryDiskThatKnewIsLost` and `TestARestoredClusterLetsANodeInOnceTheOperatorNamesIt`, in `test/e2e`.
- **The same kind.** A node that was down during a retirement took the key until its store answered. It now asks two others as it starts, which costs up to a second if they are silent. `TestANodeThatMissedARetirementRefusesTheKeyBeforeTheStoreAnswers`.
- **Attack.** A node that had not been admitted logged only "EOF", and advised `--join`. It now says that its peers hung up, and names `node admit`.
- **The same kind.** An embedded etcd made its own handshakes when it called a member, and so took the key for that member's. The node now makes them, and also closes open connections.
  `TestARetiredMachinesKeyDoesNotPassForAMemberThatIsCalled`, in `test/e2e`.
- **Attack.** A node that had missed the retirement asked the retired machine too as it started, and refused every node that the answer called retired.
  It now [weighs the answers](../../node/belong.go), by the names in their certificates. It drops that of a node which is accused and at odds with most of the others, or which an unaccused node accuses.
  If two only accuse each other, either may be the retired one, so it waits for another answer and logs why. The cost is that wait, and up to a second for silent nodes after a missed retirement.
  `TestARetiredMachinesKeyTurnsNoNodeAgainstTheOthers`, in `test/e2e`, and `TestANodeThatWasAwayWeighsWhatTheOthersSay`, in `node`.
- **What is left.** `TestAClientSendsNothingToARetiredMachinesKey`, in `test/e2e`, is marked.
  - Whoever reaches only the retired machine takes its key: a new client, a node that joins through it, or one that was away. Each holds the same files, and gets the same bytes, as if the machine had never retired.
    So it is with a node that was away while most of those that it knew retired. Only a change to their files can tell them, such as a new authority.
  - A client that reaches other nodes too could be sent the list of retired names. There was no time to try that, in three clients and the database.
  - Nodes take the key for 5 s after they hear, so that a machine that still runs learns that it has retired. There was no time to try allowing it only that news.
