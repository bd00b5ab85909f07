# A machine that was replaced starts again, and ends or refutes its replacement

Found by a tester of the core, an outage that needs an operator. **Partly fixed.**

- **How it showed.** A node was replaced under its name at a new address. Later the old machine booted, with its old settings, and the healthy replacement exited.
  If the directory had been copied to the new machine, the intact copy also gave up its identity for good. With two such machines, three nodes lost their store, and a log on five needed `accept-loss`.
- **Cause.** A node looked for a namesake only at the address in its own `node.json`, which there was its own. It then overwrote its record. Before that it had told its witnesses a new count, which the copy lacked.
- **Fix.** Until it has registered, a node [asks each peer](../../node/namesake.go) where its name is before it says anything there, and asks the store before it registers. It ends if a namesake answers at that address.
  It also ends if it is at its old address, the name is elsewhere, and the peer has a count that its disk lacks. That holds while the copy is paused or down.
- **Attack.** With an own etcd the old machine registered before any peer was up, and then the intact copy was refused as the older. With TLS it could register before the peers' answers had ended it. A node now also ends if it is at its old address, and the store has its own disk at another.
  And a restore at new addresses was refused while another cluster's node of the same name had the old one. Only a node of the same cluster now counts.
- **What is open.** If the replacement began on an empty directory and is silent just then, the old machine gets the name, as any new process would. The replacement is refused until it is stopped, and then counts again.
  To refuse the old machine was considered and not built: it may have the only copy of what a replacement that died had not yet been given.
  The check also rests on the peer. One that has missed the move, or whose HTTP port takes over a second to answer, is told the count, and may pass it on. A peer of 0.1.0 gives no counts, and an old machine that still has 0.1.0 checks nothing.
- **Tests.** All of `test/e2e/replaced_machine_test.go`. `TestAMachineThatWasReplacedDoesNotTakeTheNameWhileItsReplacementIsDown` is marked as expected to fail. The tester's four cases were run again, and held.
- **Cost.** A request to each peer at a start, and up to a second, three times, if a node's former address is silent. `node.json` and the node info each have a new optional field.
  A node that is put back at its old address on a copy from before its move is refused, where it caught up. At any other address it still does.
