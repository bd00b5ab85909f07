# A node that reaches only the metadata store stops the repair of its segments for ever

STOR6, a hang. **Fixed.**

- **How it showed.** With one node's peer port blocked, a segment of 3 MB was revised 138 times in two minutes, and never got its third copy.
- **Cause.** That node took all the others for lost, found each of their moves off course, and called it off.
- **Fix.** A node takes no action on sealed segments while it hears no other, or hears neither most nodes nor half of the store's members. Most nodes may really be gone, so their silence alone does not stop it.
  Any other node that hears no majority gives a move `--repair-after` before it calls that off, and each later move of the segment twice as long.
- **Tests.** `TestTheCopiesOfANodeThatReachesOnlyTheStoreAreMadeAgain`, in `internal/control/repair`.
- **Attack.** Two nodes cut off together, with an operator's own etcd, still called off every move. Hence the doubling wait: `TestTheCopiesOfTwoNodesThatAreCutOffTogetherAreMadeAgain`.
- **Cost.** The last running node of a cluster moves no segments. With most nodes gone, a move to one of them is called off later.
