# With an own etcd, restored live disks join a rehearsal that has stopped

Found in a review, leading to a loss. **Fixed.**

- **How it showed.** An etcd still held a rehearsal's keys, and all three live disks were restored and started on it. They joined the rehearsal's history, with its chains, and `status` advised `node vouch` for each.
  That advice was not followed in the test. By reading, the log would then have gone on from the rehearsal's last segment, without the live cluster's later entries.
- **Cause.** [The comparison of counts](live-disk-joins-rehearsal.md) passed if no peer answered. With TLS no peer ever answered a node that had not been admitted.
- **Fix.** If any node has joined the restore in the store, a restored disk waits until one of those answers, and its log says what to do. It first admits itself, as it would have done on joining.
- **Cost.** If every node that has joined a restore dies before the others start, the operator deletes the keys and restores again.
- **Later.** The keys now hold [the restore's ID](live-disk-joins-rehearsal.md), and a disk that has another exits at once.
- **Tests.** `TestRestoredDisksDoNotTakeOverTheKeysOfARehearsalThatHasStopped` and `TestALateDiskJoinsARestoreOnAnOwnEtcdWithTLS`, in `test/e2e`.
