# Beside a replica of `110b5a70`, a skip or a loss turns transactions unasked

Found by a model testing upgrades, a loss. **Fixed.**

- **How it showed.** A put was lost, and an acknowledged transaction behind it had compared its key. With one old and one new replica, its write vanished from both, and `db rejudge` had nothing to ask.
- **Cause.** The old replica obeys a correction at once, and [any report from beyond a correction](../verdicts.md) settled that for the others.
- **Fix.** Reports and corrections [now say that their author asks first](../../replica/older.go). `db skip` is refused while a replica without that mark runs. At a gap the others promise it a snapshot that never comes, so nobody appends a correction until it is upgraded or stopped.
  It can still save what it holds, and be vouched for. If it returns behind a marked correction, its report settles nothing.
- **Attack.** A model testing the fix could not vouch for a replica of 0.2.0 that alone held 40 MB of lost writes, since the promise kept it from saying that it waits. `db vouch` now takes it while a newer one waits.
- **Rejected.** To refuse `accept-loss`, or to stop the old replica with an entry that it does not know. Its memory may have the only copy of the lost writes.
- **Tests.** `replica/older_test.go`, and `TestASkipIsRefusedWhileAnOlderReplicaRuns` in `test/e2e`. The case above was run with `110b5a70` itself, before and after.
- **Cost.** A replica of 0.2.0 looks the same in the log, and is treated alike. An old replica that no new one restrains still gives its own clients that release's answers.
