# An operator's own etcd goes back, the nodes believe it, and positions are given twice

LIM6, a loss. **Fixed.**

- **How it showed.** One etcd member was put back to an old disk while another was behind. After 20 acknowledged appends the tail was 2, though every node's disk was intact.
- **Cause.** A node compared only the cluster's ID, and only at its start.
- **Fix.** A node keeps *marks*: the latest write that it has seen to a chain's head, to a node's record, to the cursors and to the access tokens. Every read, write and watch depends on the store's still
  having those, in the same transaction, and on its holding this cluster's ID. The store's revision alone would not do, since other programs and `--bump-revision` raise it.
  A node that misses a mark stops, and names `metadata restore`. It does not stay as a replica, which a node that had seen less could use.
  The embedded store has the same guard, behind vouching, with marks that are saved within 10 s.
- **Second fix.** A node acted on a write before it had saved the mark, so a kill of all just then left no trace. With an own etcd, a majority of the nodes now save the marks before a change or an access token is
  acknowledged, a segment begins, a copy is deleted or a node is admitted. A standby sees to that ahead of time. And a majority must find their marks in the store before a chain is written or looked up,
  so nodes that saw nothing neither answer alone nor write a head up to its mark. Two steps do not wait: a retirement, since that is how a majority is regained, and the deletion of garbage on a disk that can save nothing.
- **Tests.** `TestNodesDoNotGoOnFromAnOlderStateOfAnOperatorsOwnEtcd` and `TestNodesStopWhenTheirOwnEtcdGoesBackAndARestoreKeepsEveryEntry`, in `test/e2e`.
  `TestAStoreThatLacksAMarkIsNeitherReadNorWritten`, in `internal/meta/embedded`.
  `TestAWriteThatAnOwnEtcdLosesBeforeAnyNodeHasSavedItsMarkIsMissed`, `TestANodeThatSawNothingDoesNotAnswerAloneForAnOwnEtcdThatHasGoneBack` and `TestTheLastNodeOnAnOwnEtcdGoesOnOnceTheOthersAreRetired`, in `test/e2e`.
  The first used to erase the saved marks from every disk, which a kill cannot do. It now keeps them from being saved, and counts what is acknowledged.
- **Cost.** `node.json` has a new field, which 0.1.0 ignores. With an own etcd it is rewritten after each change of a chain, beside the appends and at most 50 times a second.
  Copying the keys to another etcd changes their revisions, so it now needs a restore. A snapshot of a stopped cluster does not.
  With an own etcd, each change waits for a read and two fsyncs on a majority of the nodes, and each look-up for a read. Without a majority they wait, as with the embedded store. There is a new call between nodes.
  Any three nodes used to do. That cannot be kept: if two groups could each go on alone, one could acknowledge what the other, on an etcd that has lost it, never hears of. Two tests that killed half of the nodes or more now have more nodes.
- **Attack.** [One damaged member set the guard off](damaged-member-answers.md). With the embedded store, a rolling upgrade from 0.1.0 under load and a kill of all nodes did not.
- **Attack.** A tester found that a node which was alone with an etcd that had gone back took a revoked access token without end. A failed `access create` there lifted a key above the others' marks, so they
  never noticed, and the config database then refused every token. Now every write of a token or a cursor waits for the majority's check, a node without that check counts as cut off, and an own etcd that lacks a revocation is told of it.
  `TestANodeThatIsAloneWithAnOwnEtcdTakesNoAccessToken`, `TestANodeThatIsAloneWithAnOwnEtcdWritesNoVersionKey` and `TestAnOwnEtcdThatLacksARevocationIsToldOfIt`, in `internal/meta/metastore`.
  The cost: one more round of reads for each such write, and fewer than half of the nodes take no token after 10 s, though the own etcd answers.
