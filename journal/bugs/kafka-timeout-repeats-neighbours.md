# An idempotent librdkafka producer's records land many times after a long refusal

Found by a model testing the clients, a wrong answer. **Partly fixed.** The rest has no fix in a server.

- **How it showed.** A log stayed at its quota for longer than `message.timeout.ms`. With every setting at its default, 6,018 of 6,260 records were then in the log more than once.
- **Cause.** When its oldest record times out, librdkafka hangs up, raises its epoch, and sends the other unanswered records again. The log had refused those batches, but the gateway went on retrying them for the rest of each request's 30 s. So did the note by which a new epoch shuts out the earlier ones. When the quota was lifted, they raced.
- **Fix.** The gateway [sends an idempotent producer's batch no more](../../internal/kafka/producer.go) once the log has refused it, the request has timed out, or the producer has hung up. It answers a refusal at once, with an error on which the producer retries. For that, the Go client has the option `FailIfRefused`.
  At first an independent writer with that option went on after a refusal. A model reading the fix saw, though three runs did not show, that a note which raced with the refusal would take the token of an earlier one, and fail that batch's retry. Such a writer now stops.
- **What is left.** If a batch has landed, and its answer is later than that timeout, librdkafka sends its other records again in a new epoch. The other run, with the same requests, is a program that sends equal records twice. The batch that crosses a quota can be such a one, if its note is refused.
  [The manual](../../docs/kafka.md#retries) therefore asks for `message.timeout.ms=0`.
  Given the same record in a new epoch, Apache Kafka 4.4.0 stores it again too, as [`limits.sh`](../../test/kafka/limits.sh) shows with raw requests. One attempt to make kcat do that, by freezing the broker three times, gave no repeat, and was not traced.
- **Rejected.** To watch for the hang-up while a request waits: it can lie behind megabytes of unread requests. To let notes pass a quota: a tenant could then fill a disk with them.
- **Test.** The case of a quota in `TestAnIdempotentProducer`, in `internal/kafka`, and `TestAWriterThatFailsIfRefusedStops`, in `client`. `TestARecordThatIsSentAgainInANewEpochLandsOnce` is marked.
- **Cost.** While a log refuses, each retry opens a pipeline anew, which takes about six round trips.
