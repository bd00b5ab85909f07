# Measuring an etcd member's backlog can end the node as a new leader shortens its log

Found in a review, a crash. **Fixed.**

- **How it showed.** Only by reading. Raft panics if it is asked for entries beyond its last.
- **Cause.** The last index was read before the committed one. Between the two, a new leader could shorten the log and then commit beyond its new end.
- **Fix.** The committed index is read first. The log is never cut below that.
- **Test.** `TestTheBacklogIsMeasuredWhileANewLeaderShortensTheLog` in `internal/meta/embedded`.
- **Cost.** None.
