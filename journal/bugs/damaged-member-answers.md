# One damaged etcd member stops a node, says that a key is absent, or applies a write alone

Found later, a loss. **Fixed.**

- **How it showed.** One bit was flipped on one member of three. In the name of a chain's head, it made a node stop because "the metadata store has gone back", and ask for a restore; a node with no mark was told that the head did not exist.
  In etcd's count of that key's writes, it became a node's mark. That node's next write was acknowledged, and applied by the damaged member alone.
- **Cause.** Each member judges a transaction's conditions by its own database, and [the marks](own-etcd-goes-back.md) are conditions. A checksum shows neither a missing key nor a wrong count, and a member
  answered before [its scrub](member-bit-rot.md), and after it had failed.
- **Fix.** A member of either embedded cluster votes at once, but answers no transaction or linearizable read until its database has been checked. A damaged one answers only while no other voter can, and [most are damaged](damaged-member-answers-late.md).
  An embedded store has gone back only if a majority of its voters lack a mark, and a member that lacks its own node's counts as damaged. The count of writes is a mark only in an operator's own etcd.
  The protocol's `kept` and `made` keys hold their segment's ID, so that damage to it shows.
- **Tests.** `TestOneDamagedMemberIsNotAStoreThatHasGoneBack`, `TestAFlippedBitInAKeysVersionDoesNotBecomeAMark`, `TestAMemberThatStartsWithADamagedKeyDoesNotSayThatItIsAbsent`
  and `TestAnEmbeddedStoreHasGoneBackOnceAMajorityLacksAMark`, in `internal/meta/embedded`. `TestEveryFlippedBitOfABatchOrItsKeyIsNoticed`, in `internal/loglets/etcd`.
- **Cost.** When all members restart together, they serve after one more read of their databases, beside the one that etcd makes as it starts.
