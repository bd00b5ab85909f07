# When only `fsync` is slow, the metadata store stops for over a minute

Found by a tester, a hang. **Fixed.**

- **How it showed.** Every `fsync` took 800 ms, while synchronous writes stayed quick. The second change to the store was not answered in 45 s.
- **Cause.** A node measures its disk by a synchronous write, so [no timeout stretched](store-on-slow-disks.md). With that mended, changes still took 12 to 45 s.
  A member suspected the leader while its own sync held up its read. And members stood for election again before the last votes had been synced, which took six terms and 9 s.
- **Fix.** Members time the syncs of their logs, and nodes report that. The timeouts follow it, or the nodes' own measure, whichever is slower. One sync that the last does not confirm counts as a second at most, and for 5 s.
  A member gives a leader that it can reach as long as six of its own syncs, and does not stand for as long as three after it has saved a term or a vote.
  Changes now took 1.6 to 3.1 s, and one election 1.7 s. The first change after the leader was killed took 4 to 21 s.
- **Tests.** `TestTheMetadataStoreAnswersWhileOnlyFsyncIsSlow`, in `test/e2e`, and `TestAMemberKnowsOfASlowSyncWhileItLasts`, in `internal/meta/embedded`. The recorder's `slow-disks` has this fault too.
- **Cost.** Nodes' reports have a new field. After one stall of most disks, a real fault may be noticed up to five times later, for 5 s.
