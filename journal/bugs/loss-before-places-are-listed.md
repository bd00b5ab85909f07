# After a restore, `accept-loss` gives up what an archive or a running `etcd` member has

Found by a tester of the tools, a loss. **Fixed.**

- **How it showed.** Twice, with 100 entries each, of which none stayed and none was saved. An archive was mounted 10 s after the restore began. And the members of the `etcd` protocol were held back for want of `node vouch`.
- **Cause.** An empty directory was listed again only while sealed segments were missing. And the command waited for nodes that had not listed their copies, but not for other places.
- **Fix.** Archives are listed again for as long as a log is recovering, and every place once more before the command gives up the log's end or a missing stretch.
  It refuses while a node that is up has a member of the `etcd` protocol that is held back or starting, also outside a restore. Vouch for that node, or stop it.
- **Tests.** `TestAnArchiveThatIsMountedLateIsListedAgain`, in `internal/recovery`, and `TestNoLossIsAcceptedWhileAMemberOfTheEtcdProtocolThatMayHaveItIsHeldBack`, in `test/e2e`.
- **Cost.** Each node lists the archives every few seconds while a log is recovering. The command waits up to 3 s for that, so it may not see a large archive that has only just come back.
