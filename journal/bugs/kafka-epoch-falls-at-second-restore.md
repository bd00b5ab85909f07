# After a second restore from the same disks, Kafka's Java consumer waits for ever

Found by a model testing the clients, a stall. **Fixed.**

- **How it showed.** In half of the runs, a running consumer got neither records nor an error.
- **Cause.** Two restores from one snapshot have as many ancestors, so their leader epochs differ only in a hash. A client ignores an epoch that falls unless the topic's ID has changed, and the gateway only ever told it to ask for the epoch again.
- **Fix.** [A fetch that has the topic's ID and a higher epoch gets `INVALID_RECORD`](../../internal/kafka/fetch.go), which reaches the program.
- **Tried first.** With the cluster's ID in the topic's, Java's consumer went on by itself. But franz-go does not follow a topic to a new ID, so it failed at every restore, where it had recovered. An epoch that rises with the time of the restore would rest on a clock.
- **Test.** `TestAConsumerThatWouldIgnoreALowerEpochFails`, in `internal/kafka`.
- **Cost.** Such a consumer must be restarted.
