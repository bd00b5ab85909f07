# A replaced machine that still runs makes a second majority

Found by a model testing the core, a loss. **Partly fixed.**

- **How it showed.** A machine was suspended or cut off, and its node was started at another address on a copy of its disk. Later the old process came back beside a node that was cut off from the rest.
  Both etcd clusters split. Tail checks were wrong in 19 runs of 20, and in 2 of 13 a log on `etcd` acknowledged different entries at the same positions. Nodes crashed, and the store stayed without a majority.
- **Cause.** The copy has the same Raft member IDs, and a member took their messages from any process. Only a machine that boots [checks its name](replaced-machine-returns.md). The cut-off node even took the old process's word for its address.
- **Fix.** A member of either cluster hears another only from the address at which it would call it. And a node [checks a peer that calls from another address](../../node/superseded.go) than the one that it has saved.
  It refuses a process that has registered and whose disk lacks a count which this node has heard. Both the address and the count outlast a restart.
- **Fix for `quorum` and `striped`.** A sequencer that was cut off together with the old machine answered with stale tails. The witnesses had vouched for the copy, which then sealed the segment, while the old machine still said that it was unsealed.
  Each node that answers a tail check now says which boots of the replicas' disks it has heard of, and a replica with a later boot does not count. Where there are witnesses, three nodes must answer.
- **Cost.** A tail check waits for a third node, so two nodes of five answer no tail checks or reads. `metadata backup --store-lost` and `accept-loss` still need only the two, since their operator keeps the rest off.
  A request to a moved node's HTTP port for each connection, until the move is saved. A moved member is not heard until its peers follow the move.
- **Still open, for lack of time.** A peer that has not heard of the replacement, or runs 0.2.0, still takes the old process for the node. By reading, so does any peer if the replacement has the same address.
  Raft can then split as before: two replaced machines of five, and a peer that had missed both moves, said that a log did not exist.
  Try a new membership after each move.
- **Tests.** `TestAReplacedMachineThatWakesMakesNoSecondMajority`, in `test/e2e`, and `TestAMachineThatHasBeenReplacedConfirmsNoCheck`, in `internal/loglets/quorum`. `TestAReplacedMachineConfirmsNoStaleTailToAPeerThatMissedTheMove` has the stale tail. The marked one is `TestTwoReplacedMachinesMakeNoMajorityWithAPeerThatMissedTheMoves`.
