# After a restore, the Kafka gateway serves records that the log no longer has

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** A group's member was paused at offset 3, and five records came. The cluster was restored from older disks, and got others there. The member then fetched the five that were gone, committed 8, and the group never got the real ones.
- **Cause.** The gateway had read ahead in the old history. It reused that follower, since the log's ID and the offset were the same, and stamped its batches with the present leader epoch.
- **Fix.** [A follower keeps the epoch in which it began](../../internal/kafka/follower.go). A fetch in any other drops what it has read ahead, and reads again after the segment of the consumer's last record, which also checks for a fork. A follower learns that segment as it begins, since it may never get a record.
- **Tests.** `TestWhatWasReadAheadInAnEarlierHistoryIsNotServed` and `TestAFollowerAtTheTailKnowsWhatItComesAfter`, in `internal/kafka`.
- **Cost.** A read of one entry whenever a consumer connects or seeks.
