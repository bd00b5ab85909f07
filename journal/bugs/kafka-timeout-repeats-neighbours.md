# An idempotent librdkafka producer's records land many times after a long refusal

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** A log stayed at its quota for longer than `message.timeout.ms`. With every setting at its default, 6,018 of 6,260 records were then in the log more than once.
- **Cause.** When its oldest record times out, librdkafka hangs up, raises its epoch, and sends the other unanswered records again. The log had refused those batches, but the gateway went on retrying them for the rest of each request's 30 s. So did the note by which a new epoch shuts out the earlier ones. When the quota was lifted, they raced.
- **Fix.** The gateway [sends an idempotent producer's batch no more](../../internal/kafka/producer.go) once the log has refused it, the request has timed out, or the producer has hung up. It answers a refusal at once, with an error on which the producer retries. For that, the Go client has the option `FailIfRefused`.
- **What librdkafka does by itself.** A batch that has landed, and whose answer is later than that timeout, is sent again in a new epoch. No server can tell it from a new one. [The manual](../../docs/kafka.md#retries) therefore asks for `message.timeout.ms=0`.
- **Rejected.** To watch for the hang-up while a request waits: it can lie behind megabytes of unread requests. To let notes pass a quota: a tenant could then fill a disk with them.
- **Test.** The case of a quota in `TestAnIdempotentProducer`, in `internal/kafka`.
- **Cost.** While a log refuses, each retry opens a pipeline anew, which takes about six round trips.
