# After 500,000 producers, a topic fences a principal's new ones for good

Made by a fix, a stall. **Open.**

- **How it shows.** A log gives up a principal's fingerprints beyond a million names, or sooner on nodes that are short of memory. An idempotent producer uses two. From then on, each of that principal's new idempotent producers gets `PRODUCER_FENCED`.
- **Cause.** The gateway cannot tell such a producer's first batch from a retry. It used to take the batch for new, [which was a wrong answer](kafka-first-batch-repeats.md).
- **To try.** Give producers rising IDs, and have the log keep the highest that it has forgotten without a fingerprint. Any higher one is then new. That needs a new stored field, and an order among the IDs of all gateways.
- **Test.** `TestANewProducerIsServedWhereTheLogHasGivenUpItsFingerprints`, in `internal/kafka`, is marked. It stands in for the million names by giving the log's answer to the gateway.
