# A retired machine's key still opens every port

A4.7, access. **Partly fixed.** No fix is possible if every disk that knew of the retirement is gone.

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
- **What is left.** A restore whose backup and initial members know nothing of a retirement takes the key. They hold the same bytes as if the node had never retired, and must then let it in.
  To wait for every node that the backup names would end restores without a machine. To ask those that happen to be up would only narrow the gap, and has not been tried.
  `TestARetiredMachinesKeyStaysShutWhenEveryDiskThatKnewIsLost`, in `test/e2e`, is marked as expected to fail.
- **The same kind.** A node that was down during a retirement took the key until its store answered. It now asks two others as it starts, which costs up to a second if they are silent. `TestANodeThatMissedARetirementRefusesTheKeyBeforeTheStoreAnswers`.
