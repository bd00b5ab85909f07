# Until `db upgrade`, a skip of other keys undoes a comparison inside a take

Found by a tester, a loss. **Fixed.**

- **How it showed.** A transaction took a lock as etcd's recipes do, and also held a compare-and-swap. In a database at version 3, a skip of an unrelated put undid the swap, which `110b5a70` keeps. No release had this.
- **Cause.** The transaction went as a take, which has no [stamp](skip-rejudges-locks.md) before version 4. It was listed for the operator, but consent undid it, and a replica of `110b5a70` does not wait for consent.
- **Fix.** At version 3 the transaction is refused. 0.2.0 sent the command that `110b5a70` sends, which [can land late](recipe-lock-nobody-holds.md) and make a lock that nobody holds.
- **Tests.** `TestASkipOfOtherKeysUndoesNoComparisonInsideATake`, in `configdb`.
- **Cost.** No command of version 3 is both stamped and a take, so a program that sends such a transaction needs `db upgrade`. None of etcd's recipes does.
