# Five nodes are shut down in turn, and four of them never start again

LIM5, a hang. **Fixed.** On three nodes it is [a choice](three-nodes-shrink-to-two.md).

- **How it showed.** Five nodes were stopped a second apart, which left two voters. Without one of those two no node became ready. The same followed when three machines had been away in turn.
- **Cause.** An absent member was removed even with no spare, down to two voters, and a node that was told to stop hurried that.
- **Fix.** Five voters shrink to four and no further, unless an operator retires a node. Three of four are a majority, so any four of the five nodes serve, and a restart needs word from only two.
  That keeps "two are gone and a third restarts", which removing only for a spare would have lost. A node that stops hurries a removal only if two voters are down, and never that of one which was stopped.
  A dead voter among four is now replaced by adding the fifth first, so that promotion is announced to only three. The fourth's disk could then go back to before it heard of the fifth.
  So a voter that starts also asks the others for the configurations that they know, and must be vouched for in those.
- **Tests.** `TestAClusterThatWasShutDownInTurnStartsWithoutAnyOneMachine`, `TestFourOfFiveServeThoughThreeOfThemHadBeenAway`, `TestAShutdownInTurnRemovesNoMember`,
  `TestADiskThatGoesBackToBeforeAFifthVoterDecidesNothing` and `TestThreeOfFiveRestartWhileTwoAreGoneAndAFifthTakesItsVoteBack`, in `test/e2e`. `TestEveryPlanKeepsAMajorityAndEnds`, in `internal/meta/members`.
- **Cost.** With two of five machines gone, the other three are all needed until one of the two is retired, and `status` says so. They used to become three voters, which could lose another.
  The same goes for the `etcd` protocol, whose segments then have three copies and no vote to spare. `node retire --wait` of another machine waits for that too, so retire all the dead ones first.
  A learner that joins four voters of which one is frozen or cut off starts up to half a minute later, since etcd asks that one too. One such replacement in `verify` took about 16 s. There is one new call between nodes.
- **Attack.** On six nodes [an older disk decided](older-disk-earlier-voters.md). With two of five gone, `status` counted the segments on `etcd` as under-replicated, and said to wait for a repair that would never come.
  It now says only to bring back or retire a node: `TestWithTwoOfFiveGoneStatusWaitsForNoRepairOfTheEtcdProtocol`.
  On a busy machine `TestAShutdownInTurnRemovesNoMember` failed: a node with no work was gone before another had asked for its report, and so passed for dead. It now tells the other voters itself, and waits up to a second for them.
