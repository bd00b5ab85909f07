# `swap --commit` succeeds at an old node, and changes nothing

Found by a model testing upgrades, a broken promise. **Fixed.**

- **How it showed.** During an upgrade from `110b5a70`, a node of that release answered `swap --commit fast`. The command succeeded, and the log stayed `witnessed`. An upgraded node refused it.
- **Cause.** The old node drops a field that it does not know. `log create` had the same fault.
- **Fix.** The client first asks the node whether it is of 0.2.0 or later, as it does for a standby. It sends an older one no rule but `witnessed`, which all of that node's logs have.
- **Tests.** `TestACommitRuleIsNotSentToANodeThatWouldIgnoreIt` in `client`.
- **Cost.** One more round trip for a call that names `fast`.
