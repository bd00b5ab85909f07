# A node that was cut off lets an appender into a database's log

Found by a model testing access, a hole in access. **Fixed.**

- **How it showed.** A node was cut off while `switchyard db` reserved its log. An append that began there afterwards, with only the `append` grant, landed when the cut ended.
- **Cause.** Only the gateway asked, once, and by its own copy of the policy.
- **Fix.** The gateway marks the record of a caller that is no admin, and the sequencer judges it. From cluster version 5, `SetPolicy` answers only once the nodes of the sequencer and of its successor have read the store.
- **Tests.** `TestANodeThatWasCutOffLetsNoAppenderIntoAReservedLog`, in `test/e2e`, and `TestTheDraftJudgesWhetherOnlyAdminsMayAppend`, in `internal/log/dedup`.
- **Cost.** To reserve a log takes those two nodes. The mark uses the verdict's byte, which an undecided record had left empty, so no format changes.
- **A wrong guess.** A node that is cut off only from the store does not show this, since it learns of the chain from its peers.
