# Reading a restored, read-only log waits 30 s and fails

Found in a review, a hang and a misleading error. **Fixed.**

- **How it showed.** `switchyard read` printed nothing for 30 s. With a shorter timeout it said "the node is silent". Only `--to` worked.
- **Cause.** A read to the tail begins with a tail check. Such a log has no sequencer, and the node held the check for longer than a client waits.
- **Fix.** The node refuses the check, with the reason and the position up to which the log can be read. `read` prints those entries and then fails with the reason, since it has not reached the tail.
  The libraries do the same with `StopIfReadOnly` or `stop_if_read_only`. By default they go on waiting, so that a service outlasts a restore whose machines start one by one, and their timeout gives the reason.
- **Tests.** `TestReadingAReadOnlyLogGivesItsEntriesAndTheReason` in `test/e2e`, and `python/tests/test_read_only.py`.
- **Cost.** `read` waits only 2 s for a machine that has yet to answer a restore, where it used to wait for its `--timeout`.
