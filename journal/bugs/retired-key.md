# A retired machine's key still opens every port

A4.7, access. **Partly fixed.** The key can still join a restore through a new disk.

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
- **What is left.** A tester of the fixes restored a backup from before a retirement, with one new disk, while the retired machine ran. It joined through that disk before the manifests had told the store, and the others then took it off their lists.
  To let a remembered retirement win over a join would come too late, since a moment is enough to make an access token. Left to try: a restored node gets the others' lists with the cluster's charter, before it opens a port.
  `TestARetiredMachineDoesNotJoinARestoreThroughANewDisk`, in `test/e2e`, is marked as failing sometimes.
