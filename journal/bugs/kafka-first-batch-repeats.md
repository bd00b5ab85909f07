# A Kafka producer that the log has forgotten repeats what it had in flight

Found by reading, a wrong answer. **Partly fixed.** One case is left, and a Kafka broker has been run to show that it answers the same.

- **How it showed.** A batch landed, its answer was lost, and the log forgot the producer, for being idle or at an accepted loss. The retry got `UNKNOWN_PRODUCER_ID` or `OUT_OF_ORDER_SEQUENCE_NUMBER`, on which clients number their batches anew and send them again.
  A producer's first batch simply landed again, after an accepted loss or in a copy of the log.
- **Cause.** A fingerprint says how many batches have landed, but not with which of Kafka's numbers the next begins. And after a loss there is no fingerprint at all. The gateway took for new whatever it could not recognise.
- **Fix.** [A batch of a producer that may have been forgotten lands only on a proof that it is new](../../internal/kafka/forgotten.go). Any other gets `PRODUCER_FENCED`, in the producer's later epochs too.
  - For an idle producer, [the gateway remembers which number its next token has](../../internal/kafka/anchors.go). If the fingerprint's count is still that token, the batch lands under its own number.
  - For a first batch, [the producer's ID has 20 bits of a digest of the cluster's accepted losses, restores and copies](../../internal/kafka/producerid.go). If the digest is still the same, the producer began after all of them. An older ID passes by chance once in a million.
- **The first fix rested on clocks.** It told a producer to number anew if its batch was dated after it could last have landed anything. That needed gateways whose clocks agreed, and a mark for producers that date ahead. It also fenced idle producers that date records by their events, and did nothing for first batches. It is gone.
- **What is left.** A first batch can still land twice if all of these hold: the log keeps no fingerprints, it has forgotten the producer for being idle for a whole window, and the retry goes to a gateway that has not seen that batch's answer, or has restarted. The other run, which looks the same, is the first batch of a producer that got its ID at the same moment, and has waited since.
  **A fix is left to try.** The log could keep fingerprints again after a loss or a copy, and they would be complete for any producer that began since. Only logs that have had some 500,000 producers would then have the case. That changes replayed state, and so needs a cluster version.
  **Apache Kafka 4.4.0 answers the same**, with only the second condition. In [`limits.sh`](../../test/kafka/limits.sh), a first batch got offset 0, its retry 0, and a retry after `producer.id.expiration.ms` offset 1. That time is a day by default, and `log policy --dedup-window` sets ours.
- **Rejected.** To fail only the batch: Java's client then sends those behind it in a new epoch. A name for each pause of a producer would be a proof that any gateway could read, but would use up the log's fingerprints.
  The store's revision in a producer's ID would be exact, but leaves some 30 random bits, so that 30,000 producers would share an ID.
- **Cost.** Two more round trips as a producer starts, one of them to the metadata store. If that store is silent, the start waits 10 s, and the producer cannot write to logs that keep no fingerprints.
  On such a log, a producer that has not yet written there is fenced if any log that it may see has since had a loss, or been made or deleted as a copy. A forgotten producer is fenced if its gateway has changed.
  An ID has 43 random bits, so two of 100,000 producers on a topic share one with a chance of one in 1,800, and then get errors. A gateway keeps up to about 20 MB of numbers.
- **Tests.** `forgotten_test.go`, in `internal/kafka`. `TestAVeryLateFirstBatchLandsOnceAtAnotherGateway` is marked.
