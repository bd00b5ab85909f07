# A skip of other keys drops a lock that is held, or undoes an unlock

Found by a tester of the fixes, a wrong answer. **Partly fixed.**

- **How it showed.** After two `db skip --force` of unrelated puts, the later one first, a recipe's lock key was gone though its lease lived, and a second client got the lock.
  After one skip of an unrelated delete, acknowledged unlocks were undone, and the locks stayed taken until their leases ended.
- **Cause.** A replica adds a condition on a revision to [a recipe's lock](recipe-lock-nobody-holds.md) and to [every unlock](client-recipe-frees-lock.md). A replay that leaves entries out shifts
  the revisions, and judges those conditions again. So those two fixes caused this. They stay, since their bugs took only a cut.
- **Fix.** In such a replay a recipe's lock has no such condition.
- **What is open.** An unlock can still be undone. To waive its condition too would let a late unlock free the next grant.
  And by reading, the replay now applies a lock that had been void, which leaves a key that nobody holds, or moves its caller ahead of the holder. An accepted loss in the middle of the log may do all this too, but was not tried.
  Left to try: conditions that name a position in the log, which no replay shifts.
- **Tests.** `TestSkipsOfOtherKeysDropNoLockThatIsHeld`, in `configdb`. `TestASkipOfOtherKeysUndoesNoUnlock` is marked.
- **Cost.** None.
