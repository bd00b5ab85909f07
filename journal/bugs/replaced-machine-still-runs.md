# A replaced machine that still runs makes a second majority

Found by a model testing the core, a loss. **Open.**

- **How it showed.** A machine was suspended or cut off, and its node was started at another address on a copy of its disk. Later the old process came back beside a node that was cut off from the rest.
  Both etcd clusters split. Tail checks were wrong in 19 runs of 20, and in 2 of 13 a log on `etcd` acknowledged different entries at the same positions. Nodes crashed, and the store stayed without a majority.
- **Cause.** The copy has the same Raft member IDs, and a member took their messages from any process. Only a machine that boots [checks its name](replaced-machine-returns.md). The cut-off node even took the old process's word for its address.
- **The same kind.** A sequencer that is cut off together with the old machine answers with stale tails.
- **Tried, too late for this release.** Members heard each other only from the addresses at which they call, and a node refused a registered process whose disk lacked a count that it had heard. That ended the split among peers that know of the move.
  For the others, try a new membership after each move, and a tail check that counts a bare majority only if two witnesses of each replica know of no later incarnation.
- **Tests.** Both in `woken_machine_test.go`, in `test/e2e`, which are marked.
