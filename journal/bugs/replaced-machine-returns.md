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
  A peer that was slow to answer, or had missed the move, was also told the count. A node now asks all its peers before it speaks to any, and waits for a peer's answer before it speaks to that one.
- **Second attack.** A tester found four faults on real processes.
  Once the old machine had met a peer that missed the move, that peer's word ended the *replacement*, with the advice to leave it off. A directory now remembers the addresses that it has left. If a peer has the name at one of those, the node waits for another peer or for the store.
  With an own etcd, the old machine began to count before it had read its record. It now reads that first, and asks no peer.
  A restart beside one frozen node of five took 1.07 s, where it had taken 0.08 s. A node now waits only while the silent voters and itself could be a majority, and that restart takes 0.11 s.
  Two nodes of three that restarted beside a third whose clients had taken every connection were not ready after 20 s. A node now speaks to a peer that has given no answer for 5 s, and they take 5.6 s. Before the second fix they took 0.14 s.
  Those 5 s count from a peer's last answer. At first they did not, so one lost answer passed a peer that had long disputed the name.
- **Third fix.** In 3 runs of 20 on busy cores, a power cut just after the move left the old machine waiting and never refused. A peer saved the new address and the copy's count in either order, and the refusal needs both.
  That is the cause by reasoning only, since 75 runs on idle cores passed. A peer now asks for the count and saves it before it saves the address. With that undone, 20 more runs on busy cores passed, so the cause stays unproven.
- **Fourth fix.** If only a peer that had missed the move was up, the old machine told it a count, and the intact copy then counted as a lost disk. To those two, that is exactly a restart.
  But the old machine writes nothing and never reaches the store, and [its counts now show that](../../internal/cluster/vouch/idle.go). A directory that has moved pardons such counts. Both machines must run this release.
  A model testing that fix found that the pardon was missing until the copy's first restart, and in the comparisons of a restore. It applies there too now, among founders only for one that has moved. An old machine that never stops is [another bug](replaced-machine-still-runs.md).
- **Considered.** A node could stay mute until a peer of every majority has answered. But an ordinary restart beside dead nodes looks the same, and there it must be a witness and take `node vouch`.
  The copy could ignore every count from its old address. But one of those is the only proof against a copy that was taken before the old machine's last run.
- **Tests.** All of `replaced_machine_test.go` and `replaced_unheard_test.go` in `test/e2e`, of `node/namesake_test.go`, and of `idle_test.go` in `internal/cluster/vouch`.
- **Cost.** With the embedded store, a request to each peer at a start, a second if one voter of three or two of five are silent, and up to a second, three times, if a node's former address is silent. `node.json` has two new optional fields, and the node info one.
  A node that is put back at its old address on a directory from before its move is refused, where it caught up. At any other address it still does.
