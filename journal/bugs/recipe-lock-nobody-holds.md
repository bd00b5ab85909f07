# A client recipe's lock comes back after its unlock, and nobody holds it

Found by a tester of the clients, a hang. **Partly fixed.**

- **How it showed.** `concurrency.Mutex.Lock` timed out at a replica that had just been cut off. The caller got the lock elsewhere with the same lease, and unlocked it. When the cut mended its key was back, for as long
  as the lease lasted. An election showed a leader that had resigned.
- **Cause.** [The same bug](lock-nobody-holds.md) had been fixed only for the services. A recipe's transaction asks whether its key is absent, which is true again after the unlock.
- **Fix.** The replica notes its position, pings the caller, and proposes a new command. That is void if the key is absent, and was there then or has been taken since, or 262,144 entries have passed. If the caller still waits, it tries again.
  To withdraw the key afterwards, as the services do, would be unsafe: a recipe that had read it meanwhile would take itself for the holder.
- **Attack.** Only such commands counted as takes. So if the Election service, or a replica that still held them back, had made the key meanwhile and it had been deleted, the late one made it again.
  A `Campaign` that makes its key now sends that command too, in a form that is never void. And the log's first take is one of no key, which lands before any other is sent. A replica that has applied it holds none back,
  and one that has not, and would hold one back, takes a tail check first. Neither needs a new command, so logs replay as they did.
- **What is open.** A call that is proposed before the log's first take, so while a replica of 0.1.0 may run, can still land late and make the key, as in etcd. That replica must come to the same state, and
  none of its commands can see that an absent key has been there, so no fix is possible short of refusing locks during an upgrade. The commands of builds before the second fix count as they did.
  Nor is a transaction a take if it also names a revision, which none of etcd's recipes does. It needs [a stamp](skip-rejudges-locks.md), and a command that is both has not been tried.
- **Tried.** At first any put or delete of the key counted. That was read from the history, so a compaction or [a skip](skip-rejudges-locks.md) changed the verdict.
- **Tests.** `TestARecipesLockThatLandsAfterTheUnlockLeavesTheLockFree`, `TestARecipesCampaignThatLandsAfterTheServicesResignLeavesNoLeader` and `TestARecipesCampaignThatLandsAfterAResignDuringAnUpgradeLeavesNoLeader`, in `configdb`.
  `TestARecipesCampaignThatWasSentBesideTheLastReleaseLeavesNoLeader` is marked, and so is `TestALateLockThatAlsoNamesARevisionLeavesTheLockFree`.
- **Cost.** A recipe's lock takes a round trip to its caller more, the log's first takes two entries, and each during an upgrade from 0.1.0 takes a tail check. The command is sent only [once every replica is upgraded](../../docs/replica.md#upgrades), which `TestNoNewCommandIsSentWhileAReplicaWouldStopOnIt` checks. Behind a proxy, which answers the ping, a request that the proxy itself delays is not covered.
