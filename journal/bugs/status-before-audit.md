# `status --wait` passes a restarted node that has lost its copies

STOR13, a wrong answer. **Fixed.**

- **How it showed.** A node came back without a sealed copy, and `status --wait` said that every segment had its copies. A rolling restart would have gone on to the next node.
- **Cause.** The node compared its copies with the chains a second after its start, and status did not wait for that.
- **Fix.** The comparison begins as soon as the chains are loaded, and the node is a problem in `status` until it has ended.
  `status --wait` asks for the redundancy after the health, so that it counts what was found.
- **Tests.** `TestStatusWaitsUntilARestartedNodeHasCheckedItsCopies`, in `test/e2e`.
- **Cost.** After a start, `status` is unhealthy for as long as the node takes to open each of its copies once.
