# A restore leaves acknowledged entries in files that nothing lists

Found by [the stories of restores](../restore-stories.md), a loss. **Fixed.**

- **How it showed.** After a restore without several disks, a surviving disk had intact, acknowledged entries that were in no log, in no file of `accept-loss`, and not in `given-up list`.
- **Causes.** Only a segment's first batch names its log, so no walk found a stripe whose fellows were lost. And the copies on an ancestor's disk were recorded only together with a new chain, which a node that answers late may not change.
  Nor were they moved if the chain still had their segment, though an accepted loss had taken entries from it.
- **Fix.** Every round records the unchosen copies. A restore that has done without several disks, or was given `--from`, ends by setting aside each copy that no log claims. That waits until every absent node has started or retired.
- **Tests.** Stories 18 and 106.
