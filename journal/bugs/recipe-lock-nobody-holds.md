# A client recipe's lock comes back after its unlock, and nobody holds it

Found by a tester of the clients, a hang. **Fixed.**

- **How it showed.** `concurrency.Mutex.Lock` timed out at a replica that had just been cut off. The caller got the lock elsewhere with the same lease, and unlocked it. When the cut mended its key was back, for as long
  as the lease lasted. An election showed a leader that had resigned.
- **Cause.** [The same bug](lock-nobody-holds.md) had been fixed only for the services. A recipe's transaction asks whether its key is absent, which is true again after the unlock.
- **Fix.** The replica notes its position, pings the caller, and proposes a new command. That is void if the key is absent, and was there then or has been taken since, or 262,144 entries have passed. If the caller still waits, it tries again.
  To withdraw the key afterwards, as the services do, would be unsafe: a recipe that had read it meanwhile would take itself for the holder.
- **Attack.** Only such commands counted as takes. So if the Election service, or a replica that still held them back, had made the key meanwhile and it had been deleted, the late one made it again.
  A `Campaign` that makes its key now sends that command too, in a form that is never void. And the log's first take is one of no key, which lands before any other is sent. A replica that has applied it holds none back,
  and one that has not, and would hold one back, takes a tail check first. Neither needs a new command, so logs replay as they did.
- **Third fix.** Two kinds of call still went as plain transactions, and could land late: any while a replica of 0.1.0 might run, and one whose transaction also names a revision, because that needs [a stamp](skip-rejudges-locks.md).
  Replicas of 0.1.0 can no longer run beside these, so takes are always sent, and the take of no key is gone. From version 4 of the database, a transaction that names a revision is a take too, by a new command that also has the stamp.
  Until `db upgrade` it can still land late, as in etcd, since [a take without a stamp was worse](take-lost-its-stamp.md).
- **Tried.** At first any put or delete of the key counted. That was read from the history, so a compaction or [a skip](skip-rejudges-locks.md) changed the verdict.
- **Tests.** `TestARecipesLockThatLandsAfterTheUnlockLeavesTheLockFree`, `TestARecipesCampaignThatLandsAfterTheServicesResignLeavesNoLeader` and `TestARecipesCampaignThatLandsAfterAResignDuringAnUpgradeLeavesNoLeader`, in `configdb`.
  For the third fix, `TestARecipesCampaignThatWasSentBesideAnOlderReplicaLeavesNoLeader` and `TestALateLockThatAlsoNamesARevisionLeavesTheLockFree`.
- **Cost.** A recipe's lock takes a round trip to its caller more. Behind a proxy, which answers the ping, a request that the proxy itself delays [may still land late, as in etcd](client-recipe-frees-lock.md).
- **Suspected, and not found.** That `Lock` calls which share a put leave its key in the queue if all give up: `TestWaitersWithOneLeaseThatAllGiveUpLeaveNoKey`. The last put always has a call that withdraws it. A key that was put again at the head has been granted, and stays.
