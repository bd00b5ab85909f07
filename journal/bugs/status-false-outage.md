# Under a partial cut `status` says that a log does not serve, while it does

REC7, a wrong answer. **Fixed.**

- **How it showed.** The recorder's `rings`, `lasting`, `limping` and `pairs`: every node said "does not serve" and "cannot keep up: send it less", while writers were answered in 7 ms.
- **Cause.** What one node saw, no answer from the sequencer and so a standing queue, was said of the whole log.
- **Fix.** While the sequencer reports no fault, `status` names the nodes that it does not serve, and says to check their links. A queue does not count as an overload while the node's link to the sequencer is down.
  One behind a link that only loses packets still does, since that link cannot keep up.
- **Tests.** `TestStatusDoesNotBlameALogForOneNodesLinkToIt`, in `test/sim`.
- **Cost.** None. The cluster is still not called healthy.
