# A restore merges two clusters if one of them cannot name its ancestors

Found in a review, a loss. **Fixed.**

- **How it showed.** A cluster had been restored from an archive alone. Its initial members later lost their disks and founded a new cluster, in which a program made its log again. A restore without a backup gave that log the name, in place of the real one.
- **Cause.** [Nodes of unrelated clusters do not join each other](emptied-nodes-pass-for-intact.md), but an ancestor that was not known, as also after a restore by 0.1.0, counted as one that any cluster might share. Every later restore inherited it.
- **Fix.** Only an ancestor that both can name relates two nodes.
- **Tests.** `TestAClusterThatKnowsNoAncestorIsNotMergedWithAnother`, in `test/e2e`, and `TestWhichInputsMakeOneLine`, in `internal/meta/metastore`.
- **Cost.** A machine that has missed such a restore is refused by a later one that has no backup. Its log says to give all the nodes one, which a restore without that machine can provide.
