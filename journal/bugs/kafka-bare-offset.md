# A Kafka consumer with a bare offset goes on in another history, or in a later log of the name

Found by reading, a wrong answer. **Partly fixed.** The rest has no fix, and a Kafka broker has been run to show that it answers the same.

- **How it showed.** A consumer read offset 0 and reconnected. The log had been deleted and made again, and the consumer got its offset 1 with no error. After a restore from older disks, one without leader epochs did the same, and could commit that offset.
- **Cause.** The leader epoch only counted restores, so all logs had the same, as did two restores from the same disks. The gateway gave no topic IDs. A group's member outlived a restore.
- **Fix.** [A topic's ID has the log's ID, and the epoch has a hash of the log's and the cluster's](../../internal/kafka/identity.go). Two epochs are the same by chance once in 2²⁴. A restore ends each group's membership, so the member's commits fail, and it resumes from a committed offset, which is checked.
  In a log that was made again, Java's consumer got `LogTruncationException` three times of three, or with a reset policy began at offset 0. franz-go gets `UNKNOWN_TOPIC_ID`.
- **What is left.** A fetch or a commit on a new connection may have an offset and nothing else. That is every fetch of a client without epochs, such as librdkafka before 2.1, and the first after `seek` to a number in any client.
  No server can tell these two runs apart. In one, a consumer read offset 0 of the old log, and asks for 1. In the other, a consumer read offset 0 of the new log at another gateway, or was told to start at 1. The requests have the same bytes, and the second must be served.
  Likewise, a consumer that has just fetched its group's offsets can commit a bare one that it had from before.
- **Apache Kafka 4.4.0 answers the same**, as [`limits.sh`](../../test/kafka/limits.sh) shows with one broker and kcat 1.7.1:

  | Case | Kafka |
  |---|---|
  | kcat has read `old` at offset 0. The topic is deleted, made again, and given `first` and `second`. The connection is lost | It reads `second`, with no error |
  | kcat has read `old` at offset 1. The broker goes back to an older copy of its disk, and is given `first` and `second` | It reads `second`, with no error |
  | The bare offset 2 is then committed | It is accepted, and the group goes on at `second` |

- **Rejected.** To refuse bare offsets on a restored log: nothing says whether a restore has forked, so kcat could never reconnect there, and programs that store their own offsets could never start.
  Offsets that are never used twice: an offset would no longer be a position, and a restore would void all those that programs have stored. Topic IDs in the metadata alone: franz-go then skips its check of the epoch, and relies on a fetch by ID.
- **Cost.** Listing all topics asks for each log's ID. A later log's epoch may be lower, and a client with epochs but no topic IDs may then wait until it is restarted.
- **Tests.** `TestAConsumerDoesNotGoOnInALaterLogOfTheName` and `TestAGroup`, in `internal/kafka`. `TestAConsumerWithABareOffsetIsToldOfALaterLog` is marked.
