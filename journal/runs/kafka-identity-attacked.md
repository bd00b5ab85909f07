# The Kafka gateway's IDs, epochs and forgotten producers, attacked

The subject was 4a390333. The runs had three nodes and two gateways as processes on three cores, and each was made once.
The clients were Java's 4.1.0, franz-go, librdkafka 2.17 (through Python) and kcat 1.7.1 (librdkafka 2.0.2). Java's 2.6.1 was a consumer only.

## What broke

| What | Cause | Fix |
|---|---|---|
| librdkafka and kcat died of a fatal error when they came back after the log had forgotten them for being idle | A batch that expired in an open pipeline got a timeout, and only its retry got `UNKNOWN_PRODUCER_ID`. librdkafka numbers a batch anew only if it has never retried it | The first attempt gets the retry's answer |
| A wrong answer: the retry of a batch that had landed was told to number anew. The batch was dated an hour ahead, in a pipeline that had outlived a forgotten writer | The mark for such a batch went under the pipeline's old epoch. It expired, which was taken to mean that it was there already. The test of idle producers passed only because of this | A mark takes a new epoch |
| A test of accepted losses failed once in seven runs under the race detector, on swamped cores | Its swap passed over the slow node that it then killed, so nothing was lost, and the retry was rightly recognised | It makes sure of where the log is, and that positions were given up |

`TestAProducerThatWasForgottenForBeingIdle` pins the first two.

## What held

| Run | Result |
|---|---|
| Three producers and nine consumers, five of them in groups, through three swaps, a killed sequencer, three killed gateways and a restart of all nodes | All 3,657 records landed once and in order, and each consumer got exactly those |
| A restore from older disks, with the gateways restarted | Consumers outside groups failed, or read again from the start. Members went on from the restored offset. None skipped a record of the new history |
| The log deleted and made again | Java's and librdkafka's consumers failed or began at 0, and franz-go's got `UNKNOWN_TOPIC_ID`. kcat read on, which is [the known bug](../bugs/kafka-bare-offset.md). Java's producer went on, and the other two failed |
| Forgotten producers, with a window of 8 s and a table of 16 KiB, on old and on new connections, after the first fix | Those with current times went on with no repeat, in a burst too. Those with old times were fenced |
| An accepted loss with batches in flight | All three producers were fenced, and three new ones landed each record once |

A member is not told that a restore has replaced what it had read beyond the restored offset. The manual now says so.

`make kafka-check` passed after the fixes. Not tried: TLS, gateways with wrong clocks, and a second restore from the same disks.
