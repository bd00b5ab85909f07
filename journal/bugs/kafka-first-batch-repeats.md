# A Kafka producer that the log has forgotten repeats what it had in flight

Found by reading, a wrong answer. **Fixed.**

- **How it showed.** A batch landed, its answer was lost, and the log forgot the producer, for being idle or at an accepted loss. The retry got `UNKNOWN_PRODUCER_ID` or `OUT_OF_ORDER_SEQUENCE_NUMBER`, on which clients number their batches anew and send them again.
  A producer's first batch simply landed again, after an accepted loss or in a copy of the log.
- **Cause.** A fingerprint says how many batches have landed, but not with which of Kafka's numbers the next begins. And after a loss there is no fingerprint at all. The gateway took for new whatever it could not recognise.
- **Fix.** [A batch of a producer that may have been forgotten lands only on a proof that it is new](../../internal/kafka/forgotten.go). Any other gets `PRODUCER_FENCED`, in the producer's later epochs too.
  - For an idle producer, [the gateway remembers which number its next token has](../../internal/kafka/anchors.go). If the fingerprint's count is still that token, the batch lands under its own number.
  - For a first batch, [the producer's ID has 20 bits of a digest of the cluster's accepted losses, restores and copies](../../internal/kafka/producerid.go). If the digest is still the same, the producer began after all of them. An older ID passes by chance once in a million.
  - For a producer that began after those and was then forgotten, [the log keeps fingerprints again after a lapse](../../internal/log/dedup/fingerprints.go). The gateway asks whether they are complete since then, and refuses a first batch if the principal has had too many.
    Until this third step, such a batch landed again if its retry came a whole window late, to another gateway. Apache Kafka 4.4.0 does that too: in [`limits.sh`](../../test/kafka/limits.sh), a retry after `producer.id.expiration.ms` got a new offset.
- **The first fix rested on clocks.** It told a producer to number anew if its batch was dated after it could last have landed anything. That needed gateways whose clocks agreed, and a mark for producers that date ahead. It also fenced idle producers that date records by their events, and did nothing for first batches. It is gone.
- **Rejected.** To fail only the batch: Java's client then sends those behind it in a new epoch. A name for each pause of a producer would be a proof that any gateway could read, but would use up the log's fingerprints.
  The store's revision in a producer's ID would be exact, but leaves some 30 random bits, so that 30,000 producers would share an ID.
  To serve a log whose fingerprints have overflowed, an ID could carry its time of issue. That rests on clocks again, and takes the bits that keep two producers apart.
- **Cost.** Two more round trips as a producer starts, one of them to the metadata store. If that store is silent, the start waits 10 s, and the producer cannot write to logs that keep no fingerprints.
  On such a log, a producer that has not yet written there is fenced if any log that it may see has since had a loss, or been made or deleted as a copy. A forgotten producer is fenced if its gateway has changed.
  **After 500,000 producers of one principal, a log refuses that principal's new idempotent producers for good**, where Kafka serves them and risks the repeat. That is [a bug of its own](kafka-too-many-producers.md).
  From cluster version 5, a log that has had a lapse and has named writers puts a tick in every batch, and its checkpoint may have fingerprints after the mark of the lapse.
  An ID has 43 random bits, so two of 100,000 producers on a topic share one with a chance of one in 1,800, and then get errors. A gateway keeps up to about 20 MB of numbers.
- **Tests.** `forgotten_test.go`, in `internal/kafka`. `TestATableKeepsFingerprintsAgainAfterALapse`, in `internal/log/dedup`.
