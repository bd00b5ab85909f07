# A replaced machine that still runs makes a second majority

Found by a model testing the core, a loss. **Fixed.**

- **How it showed.** A machine was suspended or cut off, and its node was started at another address on a copy of its disk. Later the old process came back beside a node that was cut off from the rest.
  Both etcd clusters split. Tail checks were wrong in 19 runs of 20, and in 2 of 13 a log on `etcd` acknowledged different entries at the same positions.
  After the first fixes, a review by a model cut three nodes of five off, and started two of them elsewhere. In 4 runs of 4, both sides acknowledged position 1 of a log with default settings.
- **Cause.** A move was taken for a restart. A restart ends the old process, and a move does not. The copy had its original's Raft member IDs, and sealed segments in its original's name. Two copies vouched for each other.
- **Fix.** A directory [notes a move](../../node/moves.go) before it says anything, and no longer speaks for the old machine.
  Its members of the store and of the `etcd` protocol ask a majority of the others for new memberships, so no member ID ever has two processes.
  Its open copies help to seal a segment only once all witnesses but one have [shut the old machine out](../../internal/cluster/vouch/moves.go): they save the new boot, and keep no more counts of the old.
  A witness counts only at the address that the moved disk had on record for it, so two nodes that move together cannot vouch for each other. `node vouch` overrides both rules, and the member then keeps its vote.
- **Second cause.** A model that tested the fix cut five nodes into two sites, and had each start a machine of the other. The real witnesses in one site shut an old machine out.
  In the other site that machine took a copy of one of them for its witness, and went on: 61 positions were acknowledged twice in 20 s, and tail checks were stale. The promise bound a machine, and the old one relied on a disk.
- **Second fix.** A disk [relies on a witness](../../internal/cluster/vouch/arrivals.go) only at the address that it has on record, for appends and tail checks. When the record changes, two other witnesses must first keep a later count, which refutes every copy that would ask at the earlier address.
  A node that has missed so many moves that no two are left begins a new incarnation. A node of 0.2.1 gives no address and checks none, so the promise holds once all are upgraded.
- **Tail checks.** Each node that answers one says which boots of the replicas' disks it has heard of, and a replica with a later boot does not count. Where there are witnesses, three nodes must answer.
- **Cost.** A moved member copies its database again. Moving a majority needs an operator, and so do [a few rarer cases](../../docs/guarantees.md#what-still-needs-an-operator). Two nodes of five answer no tail checks.
- **No fix.** Two running copies under one address look like a restart. The guarantees state that assumption.
- **Tests.** `twins_test.go` and `woken_machine_test.go` in `test/e2e`, `moves_test.go` and `arrivals_test.go` in `internal/cluster/vouch`, and `check_test.go` in `internal/loglets/quorum`.

| Option | Verdict |
|---|---|
| A peer refuses a process whose disk lacks a count that it has heard | The first fix. It does nothing on the side that never hears the copy. It [stays](../../node/superseded.go), to keep the old machine from taking its name back |
| A Raft member hears another only from the address that it believes | Part of the first fix, with the same gap. Removed, since a member ID now has one process |
| A moved directory always joins as an empty one | A review's proposal. A renumbered cluster would have no voters, and would need a restore |
| Two nodes cannot vouch for each other until the store records their moves | A second review's sketch, which stopped two and three copies. By reading, it leaves two gaps. On seven nodes or with an operator's etcd, the store records both moves at once. And after moves in turn, a peer that missed them can still lead the old members |
| **Judge by the addresses on the copied disk, and take a new membership** | The copied disk shows what the old machine knows, whatever the store has recorded since |
| A moved node is no witness until its own move is proven, or recorded in the store | Not built. Three moved nodes of seven never prove theirs, and an operator's etcd records the moves of both sites |
| **A disk takes a witness's move for a change of witnesses** | The side that might have a copy decides, from what that copy would hold |
