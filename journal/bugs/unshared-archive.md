# A directory that is not shared becomes an archive, and `accept-loss` gives up what other nodes can read

STOR11, a loss. **Fixed.**

- **How it showed.** After a rolling restart, a segment's three copies were deleted for a directory that each machine had for itself. And at a node that had lost its mount, `accept-loss` deleted an intact archive's objects.
- **Cause.** One other node had to read the new copy, and it had written the same objects itself. `accept-loss` never asked another node.
- **Fix.** Before copies are given up, every node that is up must see a probe object with a fresh name. `accept-loss` has every node that is up try the first lost batch, and refuses if one reads it or does not answer.
- **Tests.** `TestADirectoryThatIsNotSharedDoesNotBecomeAnArchiveAtARollingRestart` and `TestAcceptLossGivesUpNothingOfAnArchiveThatOtherNodesCanRead`, in `test/e2e`.
- **Cost.** Archiving waits while any running node cannot see the archive, and `status` names it. A probe is made for each location every 10 s at most. Both use new calls between nodes, so they wait for the end of a rolling upgrade.
