# A voter's promotion does not outlast a crash, and `node vouch` then does not help

Found by a model testing the operator's tools, a stall. **Fixed.**

- **How it showed.** On three nodes a disk was replaced, and `status --wait` passed. All were killed at once, and one stayed off. The other two were vouched for, yet the metadata store did not answer. 0.2.0 did the same.
- **Cause.** A change of members takes effect once it is known to be committed, and etcd writes a commit index only with a later entry. After the crash the members went by the two earlier voters, of which one was off.
- **Fix.** A member syncs its log when a change of members commits. `status --wait` and `node retire --wait` count a voter only after that sync. The `etcd` protocol has the same code.
- **Test.** `TestTheCommitOfAChangeOfMembersOutlastsACrash`, in `internal/meta/embedded`.
- **Cost.** One more fsync for each change of members, and at most a few after each start.
