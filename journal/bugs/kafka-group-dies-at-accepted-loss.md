# A Kafka group is dead after the loss of its log's end is accepted

Found by a model testing the clients, a stall. **Fixed.**

- **How it showed.** Every entry of a group's log was kept, but each call got `INVALID_RECORD`, with the advice to delete the log. That would have thrown the offsets away.
- **Cause.** The state is the log's last entry, and a read of the last one yields nothing when the log ends with a gap.
- **Fix.** [The gateway then takes the last state before the gap](../../internal/kafka/group.go), without its member. An older offset only repeats records. If no state is left, the error stays, since to answer that there is no offset would make a consumer skip its backlog.
- **Test.** `TestAGroupOutlivesTheLossOfItsLogsEnd`, in `internal/kafka`.
- **Cost.** Until its next change, each call of such a group reads up to 256 states.
