# An older `log promote` copies entries without their tags

Found by a model testing the clients, a loss. **Fixed.**

- **How it showed.** With access control, `log promote` of `94f429be` copied the source's last entries without their tags, and said that nothing was missing. A shard's reader then found none of them in the promoted log.
- **Cause.** The source guessed that a reader was an old copier if its principal had a copier's cursor. A promotion copies under the operator's principal, and sets none.
- **Fix.** The guess is gone. A reader that follows segments, as every released client does, and has not said that it knows tags, is refused at the first tag.
- **What was rejected.** To look for anybody's cursor misses a standby whose cursor was deleted. A guard at the target cannot know whether the source had tags, and an old target has none.
- **Test.** `TestAReaderThatMayBeAnOldCopierIsSentNoTag`, and `TestTheEarlierBuildDropsNoTag` in `make upgrade-check`.
- **Cost.** Old clients cannot read past a log's first tagged entry, so they must be upgraded before a writer uses tags there. HTTP reads, and gRPC reads without `after_segment_id`, can.
