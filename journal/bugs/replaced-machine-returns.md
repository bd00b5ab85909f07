# A machine that was replaced starts again, and ends or refutes its replacement

Found by a tester of the core, an outage that needs an operator. **Fixed.**

- **How it showed.** A node was replaced under its name at a new address. Later the old machine booted, with its old settings, and the healthy replacement exited.
  If the directory had been copied to the new machine, the intact copy also gave up its identity for good. With two such machines, three nodes lost their store, and a log on five needed `accept-loss`.
- **Cause.** A node looked for a namesake only at the address in its own `node.json`, which there was its own. It then overwrote its record. Before that it had told its witnesses a new count, which the copy lacked.
- **Fix.** Until it has registered, a node [asks each peer](../../node/namesake.go) where its name is before it says anything there, and asks the store before it registers. It ends if a namesake answers at that address.
  It also ends if it is at its old address, the name is elsewhere, and the peer has a count that its disk lacks. That holds while the copy is paused or down.
- **Attack.** With an own etcd the old machine registered before any peer was up, and then the intact copy was refused as the older. With TLS it could register before the peers' answers had ended it. A node now also ends if it is at its old address, and the store has its own disk at another.
  And a restore at new addresses was refused while another cluster's node of the same name had the old one. Only a node of the same cluster now counts.
- **Second fix.** The old machine still got the name if its replacement had begun on an empty directory and was down. A directory at its old address now ends whenever the store has the name elsewhere, on any disk.
  It may hold the only copy of something, and no node can tell whether the replacement is gone for good. So the operator decides, by starting it at another address.
  A peer that was slow to answer, or had missed the move, was also told the count. A node now asks all its peers before it speaks to any, and connects to none that has not answered.
- **What no fix covers.** The replacement runs on a copy, neither it nor any peer that knows of the move answers within a second, and a peer that has missed the move is up. To that peer and the old machine, this is exactly a restart.
  The copy then counts as a replaced disk, and is filled again from the other replicas. Wipe a machine once its replacement is healthy.
- **Tests.** All of `test/e2e/replaced_machine_test.go`. Also `TestADirectoryThatWasLeftBehindConnectsToNoPeer` in `node`. The tester's four cases were run again, and held.
- **Cost.** A request to each peer at a start, a second if any peer is silent, and up to a second, three times, if a node's former address is silent. `node.json` and the node info each have a new optional field.
  A node that is put back at its old address on a directory from before its move is refused, where it caught up. At any other address it still does.
