# A writer that began before an upgrade never binds its streams

Found in a review by a model, a wrong answer. **Fixed.**

- **How it showed.** By reading, and then in the conformance suite. A writer began at cluster version 3, the upgrade was confirmed, and its next stream was still not bound. So a proxy that repeats a stream could still [land an append twice](proxy-repeats-an-append.md).
- **Cause.** A writer learned that the nodes can bind only from the tail check that gave it an epoch, and a busy writer needs just one. Python checked the tail for most streams, but ignored that part of the answer.
- **Fix.** In all four clients, a writer that has not yet heard so checks the tail before each new stream, also when it has batches unresolved. Go spares its direct streams that, since no proxy repeats them.
- **Test.** `resend/upgraded`, in the conformance suite.
- **Cost.** Below cluster version 4, one tail check for each new stream, also in a failover. None from then on.
