# After a skip or a loss, a recipe that waits takes a lock that is held

Found in a review and by a tester of the clients, a wrong answer. **Fixed.**

- **How it showed.** Six times in 22 skips, a lock or an election had two holders. `concurrency.Mutex.Lock` had put its key, a skip took effect before its next call, and it returned while another held the lock. And a `Resign` succeeded but left its leader in place.
- **Cause.** A correction gives new revisions to the keys behind what it leaves out, so that none is used twice. A recipe asks for the keys before its own revision, and they had all moved beyond it.
  One that was already watching was told that history is compacted. A `Resign` names its key's old revision, which looked like an earlier term's.
- **Fix.** That very request, for the last key created up to a revision, fails with `ErrCompacted` if the next revision is from before the last correction and no key in the range was created at it.
  A `Resign` whose key may have moved fails, and says to campaign again or revoke the lease.
- **Attack.** The recipe `RWMutex` asks by the revision of the last put, and had 242 overlaps in 14 skips. That request now fails too, if a key of its range may have moved.
- **Attack.** Five other ways to ask were still told that nobody is ahead. Now every range with a highest revision fails if a key may have moved beyond that, in a transaction or a stream too. So does a comparison that all keys of a range are later.
  A recipe that lists the keys and compares by itself gets their true revisions, its own among them.
- **Attack.** A model testing the database found the first request refused for ordinary keys that had not moved. That now takes a range which is empty, or begins with a lock's key.
- **Attack.** A transaction that lists such keys and also writes was checked only before it was proposed. If a correction landed just before it, its list lacked the holder.
  It is now checked after its stamp is made, and its caller gets `ErrTimeout` in place of such a list. The write has then taken effect.
- **Tests.** `TestAReadWriteLockWhoseKeyHasMovedIsNotToldThatNobodyIsAhead`, `TestARecipeWhoseKeyHasMovedIsNotToldThatNobodyIsAhead` and `TestAResignOfAKeyThatHasMovedDoesNotPassForDone`, in `configdb`, and `moved_test.go` there.
- **Cost.** Any other program that asks about such keys with a revision from before a correction gets that error too.
