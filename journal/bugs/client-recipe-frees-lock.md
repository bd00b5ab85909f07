# A lock of etcd's client recipes has two holders after a cut mends

Found beside DB5, a wrong answer. **Fixed.** What remains behind a proxy is no bug: a write that was never answered may land late, which is linearizable, and etcd does the same.

- **How it showed.** `concurrency.Mutex.Lock` or `Election.Campaign` waited at a replica that was cut off, was given up, and succeeded elsewhere with the same
  lease. When the cut mended, the key was deleted under its holder. An `Unlock` that had timed out did the same to the next lock.
- **Cause.** The recipes delete the key of a failed call and hide any failure of that. The delete can be held up anywhere on its way to the log.
  The next call takes the key as it finds it, so no condition tells it from the old one.
- **Fix.** A transaction that takes a key named `name/lease` as the recipes do now puts it even if it is there. The delete of such a key takes a tail check, and spares a key that
  has been put since. Between the two the replica pings the caller's connection, which shows whether the call was given up before. So the caller's next call begins after the
  tail check, and its put voids the delete. No clock is involved, and the commands' format is the same. The Lock and Election services delete in the same way.
- **The JSON gateway.** HTTP/1 has no ping. But a caller gives up by closing its socket, which then acknowledges nothing. So the replica sends the first byte of its response early, and on Linux waits for TCP to acknowledge it.
- **Behind a proxy.** A proxy that ends HTTP/2 answers the ping itself, and any proxy acknowledges that byte. There the request must say which grant it means. A `Resign` has the key's
  revision. An `Unlock` has only the key, so the Lock service now makes keys that are never used again, `name/lease#tag`. Once an `Unlock` or `Resign` has succeeded, no late copy of it frees a later grant.
- **No fix is possible for the rest**, within etcd's API. Such a proxy may deliver a request at any time, and looks like a caller that waits. So the replica knows only the requests and their order. In each row, two histories give it the same:

  | The replica sees | Where it must free the lock | Where it must not |
  |---|---|---|
  | A recipe's take, delete, take, delete | The caller has locked and unlocked twice | The first delete was repeated, and its first copy comes last |
  | A service's `Lock`, `Lock`, `Unlock` | The caller has locked twice, which the API says is one grant, and unlocks with the key that it got first | The `Unlock` was sent between the two, failed, and was not repeated |

  The requests are the same byte for byte: a recipe names its key itself and ignores what the replica would add, and the API has the second `Lock` return the first one's key. A server that answers alike is wrong in one column.
  To refuse is wrong too, since the first column is every correct program that uses a lease twice. A challenge does not help: a client's retry repeats the same bytes, and so may a second late copy. etcd frees the lock in both columns, as we do.
  Only the caller can tell them apart, by repeating a service's `Unlock` until it succeeds, or by taking a new lease.
- **Tests.** All of `configdb/lockkeys_test.go`. `TestARecipesCleanUpFreesNoLockAfterItsConnectionBreaks` needs the put, `TestAnUnlockThatTheNetworkHoldsUpSparesTheNextLock` the ping, and `TestAnUnlockInJSONThatTheNetworkHoldsUpSparesTheNextLock` the early byte.
  `TestALateCopyOfAnUnlockSparesTheNextLock` needs the tag. `TestAnUnansweredUnlockThatLandsLateFreesTheLockAsInEtcd` sends both rows to the database and to a real etcd, and both free the lock.
- **Attack.** The first fix had the recipe wait for its delete, which a broken connection or a deadline got round. It also tried again without end on a busy key that only looks like a lock's.
- **Attack.** A tester found that `Lock` calls in JSON with one lease failed with no fault, 66 of 128 at worst. They void each other's puts, each try takes an early byte, and only seven begin every response.
  From the eighth the bytes make one `100 Continue`, of any length: `TestLockCallsInJSONWithOneLeaseAreAllGranted`. But HTTP/1.0 allows none, and Node's `fetch` hangs up on it, so [such calls now share their puts](json-locks-share-lease.md).
- **Cost.** A recipe that finds its key takes a revision, which watchers see. The delete of any key that ends in `/` and a hexadecimal number takes a tail check more, and that of a lock's a round trip to its caller.
  In JSON that takes as long as the caller's system delays its acknowledgements, on Linux up to 40 ms.
  If the key is put meanwhile, it fails with `Unavailable` and no effect, and etcd's Go client sends it again.
  A recipe, or a replica of 0.1.0, does not know a tagged key for its lease's own, and queues behind it.
  Each grant of the Lock service leaves a deleted key until history is compacted, as a new lease always did. A lock and unlock took 3 ms at best with none, and 12 ms with 30,000 of that name.
