# The Kafka gateway and the Java client, attacked

All runs had three nodes on three shared cores. A reader who had written neither part made them.

## What broke

| Finding | How it was seen | Now |
|---|---|---|
| **A consumer went on beyond a fork in silence.** OffsetFetch gave no leader epoch, so a consumer that had resumed and read nothing yet had none | Kafka's Java consumer, through a restore and a restart of its gateway, skipped a record | It gets `LogTruncationException`. `TestAKafkaConsumerIsToldOfAFork` fails without the fix |
| One connection held 1.1 GB, in 64 unanswered Produce requests with names of 32 KB | The heap of a gateway whose caller read nothing | Names have 249 bytes, and the unanswered requests 1,024 partitions |
| An OffsetFetch of 64 KB that repeated a partition cost 64 MB | The same | A partition is answered once |
| A batch would land twice if the log forgot the writer of its notes, but not that of its batches | By reading only. 2,282 expiries in a small table did not bring it about | A batch that has landed is then acknowledged |

## What held

| Subject | Run | Result |
|---|---|---|
| Idempotent producers | Eight, on the bare protocol, with five requests in flight. They left connections open with requests in them, and raised their epochs. Gateways were killed and frozen, the sequencer or all nodes were killed, and the log was swapped. Two runs of 45 s, one with a window of 1 s and a table of 64 KiB | 142,612 records, each once, in order, and at the offset that it was told |
| Forgotten producers | 150 slow ones in that table, without faults | 2,063 batches were numbered anew, and none landed twice |
| Groups | Six candidates at once through two gateways, 30 times | One member each time |
| Access | Six malformed tokens, and four grants against seven calls, at a gateway that had been given an admin's token and a node's certificate | Nothing beyond the grants |
| franz-go's producer | A fence and its reset, and a log that was made again | It went on |
| `test/kafka/check.sh` | After the fixes | kcat, Java and XTDB passed |
| The Java client's README | From a fresh clone | It works as written |
| The Java client | Writers that were closed and aborted, replays of a named one, conditions, rival leaders, cursors, a slow subscriber and short-lived clients. Threads were interrupted a hundred times a second, nodes were killed and frozen, and the JVM was frozen. Three runs of 60 s and one of 28 s | No wrong answer, and no threads were left but an idle one of the pool |

The checker of the first Java run was itself wrong, in taking an announcement's fence for the term's and in clearing a list that the subscriber still used. So only the last three runs count.

## What remains

- A Java client that is closed while it connects may have Netty log a `RejectedExecutionException`, up to four times in about 340 closes.
- Netty reported a leaked buffer once, and the cause is unknown. With every buffer tracked it did not recur, in the run of 28 s or in 570 reads that were cut short.
- Not tried: batches that a real client splits again, the wrap at 2³¹ on real processes, a table so full that it refuses, a producer across a restore, partitions, mixed versions, and the Java client with TLS.
