# A cluster of 0.2.0 lets a deposed leader write to its copy of a promoted log

Found by a model testing the copies, a wrong answer. **Fixed.**

- **How it showed.** A log that had been promoted at cluster version 3 was copied to a cluster of 0.2.0. There `accept-loss` left the generation as it was, and a deposed leader's append landed.
- **Cause.** [The fix that sets promotions apart](promotion-reuses-generation.md) gives generations far above the log's positions. A node of 0.2.0 raises a generation only as far as the position.
- **Fix.** The copier sends no such generation to a cluster below version 3, and says to upgrade that cluster. The same command then goes on.
- **Test.** `TestAPromotedLogIsNotCopiedToAClusterThatMayHaveOlderNodes`, in `test/e2e`.
- **Cost.** Such a log, or its backup, cannot be copied to an older cluster. If the copier and the nodes are all of 0.2.0, no code of this release takes part, so nothing refuses.
