# `HTTPS_PROXY` stops the metadata store

Found in a review, an outage. **Fixed.**

- **How it showed.** A proxy for S3 was rolled out by the runbook. Every check passed until the last restart, which stopped the metadata store. A new cluster never formed.
- **Cause.** etcd's peer transports obey the environment's proxy. A member that could call nobody still voted over the connections that the others made, and so counted as healthy.
- **Fix.** Both embedded etcds [dial as the nodes do](../dialling.md#the-embedded-etcd). A member that can call no other is a problem in `status`, and `status --wait` waits for it.
- **Tests.** `TestNoTrafficBetweenNodesGoesToAProxy` and `TestAMemberThatCanCallNobodyIsNotHealthy` in `test/e2e`.
- **Cost.** A member depends on three more of etcd's private fields.
