# The Kafka gateway certifies an old offset for a new history

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** Java's consumer had read to 8. The log was deleted and made again, or restored from older disks. The consumer committed 8 without a leader epoch, and its next run skipped eight records of the new log.
- **Cause.** A commit without an epoch took its log's ID, epoch and segment from the log as it was then. It was even accepted beyond the tail.
- **Fix.** [Such a commit counts as being of the history in which its connection last got or committed an offset](../../internal/kafka/commit.go), or else of that of the group's last commit. If that is not the present one, it gets `FENCED_LEADER_EPOCH`. An offset beyond the tail gets `OFFSET_OUT_OF_RANGE`.
  A group's very first commit, on a connection that has asked nothing, is [a bare offset](kafka-bare-offset.md).
- **Rejected.** To store the epoch whenever offsets are fetched: any tool that watches a group's lag would then vouch for its consumer.
- **Test.** `TestABareOffsetIsNotCommittedInALaterLog`, in `internal/kafka`.
- **Cost.** After any restore, a consumer that commits without epochs is refused until it joins the group or fetches its offsets again. One that is no member must make its first commit on the connection of that fetch, and so must any in a new log or a copy. A fetch of offsets checks each topic's tail.
