# `--as-node` cannot back a log up or copy it

Found by a model testing the operator's tools, a refusal. **Fixed.**

- **How it showed.** Both commands failed with `"node:n1.copy-..." cannot name a cursor`.
- **Cause.** The cursor's name began with the principal, which has a colon for a node.
- **Fix.** The cursors of every node's copiers begin with `node`.
- **Tests.** `TestANodesCertificateIsEnoughToBackUpAndFork`, in `test/e2e`.
- **Cost.** None.
