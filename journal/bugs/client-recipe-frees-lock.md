# A lock of etcd's client recipes has two holders after a cut mends

Found beside DB5, a wrong answer. **Partly fixed.**

- **How it showed.** `concurrency.Mutex.Lock` or `Election.Campaign` waited at a replica that was cut off, was given up, and succeeded elsewhere with the same
  lease. When the cut mended, the key was deleted under its holder. An `Unlock` that had timed out did the same to the next lock.
- **Cause.** The recipes delete the key of a failed call and hide any failure of that. The delete can be held up anywhere on its way to the log.
  The next call takes the key as it finds it, so no condition tells it from the old one.
- **Fix.** A transaction that takes a key named `name/lease` as the recipes do now puts it even if it is there. The delete of such a key takes a tail check, and spares a key that
  has been put since. Between the two the replica pings the caller's connection, which shows whether the call was given up before. So the caller's next call begins after the
  tail check, and its put voids the delete. No clock is involved, and the commands' format is the same. The Lock and Election services delete in the same way.
- **Behind a proxy.** A proxy that ends HTTP/2 answers the ping itself, and the JSON gateway has none. There the request must say which grant it means. A `Resign` has the key's
  revision. An `Unlock` has only the key, so the Lock service now makes keys that are never used again, `name/lease#tag`. Once an `Unlock` or `Resign` has succeeded, no late copy of it frees a later grant.
- **What is open**, behind such a proxy or the gateway, if the same lease takes the lock again:
  - A client's own recipe names its key itself. Its late delete is, byte for byte, the next holder's own, which must be carried out.
  - A service's `Unlock` or `Resign` failed, and was not repeated until it succeeded. The replica then sees lock, lock, unlock. In etcd's API a second `Lock` with one lease
    is the same grant, so that must free the lock. Giving the second call a grant of its own would break that, and let a late `Lock` take the grant from under its holder.
- **Tests.** All of `configdb/lockkeys_test.go`. `TestARecipesCleanUpFreesNoLockAfterItsConnectionBreaks` needs the put, and `TestAnUnlockThatTheNetworkHoldsUpSparesTheNextLock` the ping.
  `TestALateCopyOfAnUnlockSparesTheNextLock` needs the tag. `TestARecipesLateUnlockBehindAProxySparesTheNextLock` and `TestALateUnlockThatWasNotRepeatedSparesTheNextLock` are expected to fail.
- **Attack.** The first fix had the recipe wait for its delete, which a broken connection or a deadline got round. It also tried again without end on a busy key that only looks like a lock's.
- **Cost.** A recipe that finds its key takes a revision, which watchers see. The delete of any key that ends in `/` and a hexadecimal number takes a tail check more, and that of a lock's a round trip to its caller.
  If the key is put meanwhile, it fails with `Unavailable` and no effect, and etcd's Go client sends it again.
  A recipe, or a replica of 0.1.0, does not know a tagged key for its lease's own, and queues behind it.
  Each grant of the Lock service leaves a deleted key until history is compacted, as a new lease always did. A lock and unlock took 3 ms at best with none, and 12 ms with 30,000 of that name.
