# After a switch-over, a Kafka group has no offset, and skips its backlog

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** A topic and its group's log both had standbys, and both were promoted. The group had committed 3 of 6. The gateway said that it had no offset, and Java's consumer went on at 6.
- **Cause.** A copy has its own ID, which the gateway took to mean that the topic had been deleted and made again.
- **Fix.** In a copy, [the offset is checked by its last entry's segment](../../internal/kafka/commit.go), as a native reader's position is. It is answered if the copy has that entry, and otherwise the consumer gets `INVALID_RECORD`.
- **Test.** `TestAGroupGoesOnInACopyThatHasWhatItRead`, in `internal/kafka`.
- **Cost.** If the name passes to a copy of some other log, the group gets that error until it commits another offset.
