# A replaced machine that still runs makes a second majority

Found by a model testing the core, a loss. **Partly fixed.**

- **How it showed.** A machine was suspended or cut off, and its node was started at another address on a copy of its disk. Later the old process came back beside a node that was cut off from the rest.
  Both etcd clusters split. Tail checks were wrong in 19 runs of 20, and in 2 of 13 a log on `etcd` acknowledged different entries at the same positions. Nodes crashed, and the store stayed without a majority.
- **Cause.** The copy has the same Raft member IDs, and a member took their messages from any process. Only a machine that boots [checks its name](replaced-machine-returns.md). The cut-off node even took the old process's word for its address.
- **Fix.** A member of either cluster hears another only from the address at which it would call it. And a node [checks a peer that calls from another address](../../node/superseded.go) than the one that it has saved.
  It refuses a process that has registered and whose disk lacks a count which this node has heard. Both the address and the count outlast a restart.
- **Cost.** A request to a moved node's HTTP port for each connection, until the move is saved. A moved member is not heard until its peers follow the move.
- **Still open, for lack of time.** A peer that has not heard of the replacement, or runs 0.2.0, still takes the old process for the node. By reading, so does any peer if the replacement has the same address.
  A sequencer that is cut off together with the old machine then answers with stale tails, and by reading Raft can split as before.
  Try a new membership after each move, and a tail check that counts a bare majority only if two witnesses of each replica know of no later incarnation.
- **Tests.** `TestAReplacedMachineThatWakesMakesNoSecondMajority`, in `test/e2e`. The marked one is `TestAReplacedMachineConfirmsNoStaleTailToAPeerThatMissedTheMove`.
