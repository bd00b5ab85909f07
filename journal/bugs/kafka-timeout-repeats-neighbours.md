# An idempotent librdkafka producer's records land many times after a long refusal

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** A log stayed at its quota for longer than `message.timeout.ms`. With every setting at its default, 6,018 of 6,260 records were then in the log more than once.
- **Cause.** When its oldest record times out, librdkafka hangs up, raises its epoch, and sends the other unanswered records again. The log had refused those batches, but the gateway went on retrying them for the rest of each request's 30 s. So did the note by which a new epoch shuts out the earlier ones. When the quota was lifted, they raced.
- **Fix.** The gateway [sends an idempotent producer's batch no more](../../internal/kafka/producer.go) once the log has refused it, the request has timed out, or the producer has hung up. It answers a refusal at once, with an error on which the producer retries. For that, the Go client has the option `FailIfRefused`.
  At first an independent writer with that option went on after a refusal. A model reading the fix saw, though three runs did not show, that a note which raced with the refusal would take the token of an earlier one, and fail that batch's retry. Such a writer now stops.
- **The second case.** If a batch has landed, and its answer is later than that timeout, librdkafka sends its other records again in a new epoch. With the gateway's answers dropped for 3 s, kcat had 547 of 5,000 records land twice.
  This was first taken to have no fix, since a program that sends equal records twice makes the same requests. That shows only that the gateway cannot serve both. It can refuse both.
- **Its fix.** [A new epoch's first record must be dated after all the records of the last five batches that landed](../../internal/kafka/renumbered.go), which the gateway that sent them remembers. Otherwise the producer gets `PRODUCER_FENCED`.
  The same run of kcat now repeats none, and is fenced. After a refusal for a quota it still went on, with no repeat. Java's client and franz-go are exempt, by the name that they give, and so is a client that gives none.
  Given the same record in a new epoch, Apache Kafka 4.4.0 stores it again too, as [`limits.sh`](../../test/kafka/limits.sh) shows with raw requests.
- **Rejected.** To watch for the hang-up while a request waits: it can lie behind megabytes of unread requests. To let notes pass a quota: a tenant could then fill a disk with them.
  To compare the records themselves: a hash of each would cost every append, and 320 KiB for a producer. To judge Java's producer too: it raises its epoch on idle topics as well, whose gateway may have changed.
- **Test.** The case of a quota in `TestAnIdempotentProducer`, in `internal/kafka`, and `TestAWriterThatFailsIfRefusedStops`, in `client`. `renumbered_test.go`, in `internal/kafka`.
- **Cost.** While a log refuses, each retry opens a pipeline anew, which takes about six round trips.
  After a timeout, a producer is also fenced needlessly if its gateway has changed, or its records' timestamps do not rise. A gateway keeps up to about 25 MB of dates.
