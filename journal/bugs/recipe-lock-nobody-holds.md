# A client recipe's lock comes back after its unlock, and nobody holds it

Found by a tester of the clients, a hang. **Partly fixed.**

- **How it showed.** `concurrency.Mutex.Lock` timed out at a replica that had just been cut off. The caller got the lock elsewhere with the same lease, and unlocked it. When the cut mended its key was back, for as long
  as the lease lasted. An election showed a leader that had resigned.
- **Cause.** [The same bug](lock-nobody-holds.md) had been fixed only for the services. A recipe's transaction asks whether its key is absent, which is true again after the unlock.
- **Fix.** The replica notes its position, pings the caller, and proposes a new command. That is void if the key is absent, and was there then or has been taken since, or 262,144 entries have passed. If the caller still waits, it tries again.
  To withdraw the key afterwards, as the services do, would be unsafe: a recipe that had read it meanwhile would take itself for the holder.
- **What is open.** Only such commands count as takes. So if the Election service, or a replica that does not yet send them, has made the key meanwhile and it has been deleted, the late one makes it again, as in etcd.
- **Tried.** At first any put or delete of the key counted. That was read from the history, so a compaction or [a skip](skip-rejudges-locks.md) changed the verdict. To count other commands as takes now would change the verdicts of those that logs already have, so it needs another new command.
- **Tests.** `TestARecipesLockThatLandsAfterTheUnlockLeavesTheLockFree`, in `configdb`. `TestARecipesCampaignThatLandsAfterTheServicesResignLeavesNoLeader` and `TestARecipesCampaignThatLandsAfterAResignDuringAnUpgradeLeavesNoLeader` are marked.
- **Cost.** A recipe's lock takes a round trip to its caller more. The command is sent only [once every replica is upgraded](../../docs/replica.md#upgrades), which `TestNoNewCommandIsSentWhileAReplicaWouldStopOnIt` checks. Behind a proxy, which answers the ping, a request that the proxy itself delays is not covered.
