# A Kafka producer that the log has forgotten repeats what it had in flight

Found by reading, a wrong answer. **Partly fixed.**

- **How it showed.** A batch landed, its answer was lost, and the log forgot the producer, for being idle or at an accepted loss. The retry got `UNKNOWN_PRODUCER_ID` or `OUT_OF_ORDER_SEQUENCE_NUMBER`, on which clients number their batches anew and send them again.
- **Cause.** A fingerprint says how many batches have landed, but not with which of Kafka's numbers the next begins. So the gateway could not tell a retry from an idle producer's next batch, and took each for new.
- **Fix.** [A producer is told to number anew only if its batch is dated after it can last have landed anything](../../internal/kafka/forgotten.go). One that has ever dated a batch ahead leaves a mark, so no producer's clock is trusted.
  Any other gets `PRODUCER_FENCED`, in its later epochs too. Java's producer went on in the first case, and stopped with `ProducerFencedException` in the second.
- **What is left.** Once a log has no fingerprints, a retry of a producer's first batch looks like a new producer's. It lands again, and so do those behind it. That takes an accepted loss, or about 500,000 producers and a retry that comes a window late.
  The proof by date needs gateways whose clocks agree within five minutes, or half of a shorter window, and such a window must not have been changed meanwhile.
- **Apache Kafka** accepts any number from a producer that it has forgotten, which by default it does after a day. So it repeats any such retry.
- **Rejected.** To fail only the batch: Java's client then sends those behind it in a new epoch. To bar every forgotten producer would stop those that were only idle. A name for each pause of a producer would be a proof without clocks, but would use up the log's fingerprints.
  To bar first batches too would stop every new producer after an accepted loss.
- **Cost.** One more round trip as a pipeline starts. After an accepted loss, every producer that has written must be replaced. So must a forgotten one whose records have old times.
- **Tests.** `forgotten_test.go`, in `internal/kafka`, where `TestAProducersFirstBatchLandsOnceAcrossAnAcceptedLoss` is marked.
