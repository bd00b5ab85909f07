# A node that is cut off gives up entries that the others have

Found by the suite, a loss. **Fixed.**

- **How it showed.** On an operator's own etcd, `accept-loss --yes` through a node that heard no other gave up a sealed segment whose three replicas were running.
  `TestAnAcceptedLossDoesNotCoverLaterAppends` met that once its node became the segment's holder, whose loss seals the segment.
- **Cause.** A node takes itself for cut off if it hears too few of the store's members, and an own etcd has none among the nodes.
- **A first fix** had a node refuse if it heard no other. Two nodes that were cut off together still took the rest for lost, and so did a majority whose cut left them the store.
- **Fix.** The node calls the roll through the store, which the loss must reach anyway. Every node answers the latest call with a key, also when it starts. A loss is refused while any node that is not heard has answered.
  A lease was the alternative. It would have every node write all the time, and the store's interface has none.
- **Links that come and go.** A model testing the operator's tools cut the asker off for seconds at each large read, which passed the checks before and after the survey. A loss is refused if any of the segment's nodes has come or gone meanwhile.
  The write could also wait for the store until those nodes were back, so each attempt at it now checks that they are still away.
- **Tests.** `TestANodeThatHearsNoOtherAcceptsNoLoss`, `TestNoLossIsAcceptedOfWhatComesBackWhileTheStoreIsAwaited` and `TestNoLossIsAcceptedWhileTheReplicasRunBeyondACut`, in `internal/control/repair`.
- **Cost.** The first call after a node has gone waits three seconds. Later ones only read the answers.
- **What no rule can tell.** A node that reaches neither the asker nor the store, or is paused, looks dead. It sets its copies aside when it returns. There is no roll call below cluster version 5.
