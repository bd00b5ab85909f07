# A restore forgets a log that was made in the cluster's first moments

LIM9, a loss. **Fixed.**

- **How it showed.** Two nodes started and went down. Three more joined and made a log. A restore heard the first two, took them for the whole cluster, and ended without the log.
- **Cause.** While fewer than three nodes had been admitted, newcomers were a majority for each other, and no earlier node had to record them.
- **Fix.** A majority of the nodes that are admitted must always record a newcomer. While those are fewer than three, so must a majority of all.
- **Tests.** `TestARestoreWaitsForNewcomersThatJoinedWhileTheFirstNodesWereDown`, in `test/sim`.
- **Attack.** Seed 70199, with `-restores 2`, found an outage: of three nodes, one was not yet admitted and another was down. After a restore, the third of three now needs only one of the others:
  `TestTheThirdOfThreeNodesIsAdmittedThoughOneOfTheOthersIsDown`. To allow a newcomer the same lost the log again, if that one's disk went with the store: `TestARestoreWaitsForAThirdNodeThatJoinedWhileTheFirstWasDown`.
- **Cost.** In any other case, if one of a cluster's first one or two nodes is down before a third is admitted, the newcomers take no copies until it returns or is retired. `status` says so.
