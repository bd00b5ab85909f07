# Under an overload of the `etcd` protocol a node passes its `--memory`

A3.2, a crash. **Partly fixed.** No entry is lost and no answer is wrong.

- **How it showed.** Nodes with a `--memory` of 1 GiB had up to 1,579 MiB resident, [in `verify`](../etcd-members.md#under-an-overload).
- **Cause.** Three things are outside the limit. A member that applies more slowly than the majority commits, as while it defragments, queues the rest in memory without bound.
  Each member keeps its last 600 transactions, of up to 1 MiB. And its database is mapped, though the kernel takes those pages back when it needs them.
- **Fix.** A node reports when its member's entries in memory, beyond the last 600, pass a sixteenth of its limit. Each segment on `etcd` then takes 2 MiB a second, appends and migrations alike.
  That also covers a leader, which keeps its whole log while it sends its database. Three nodes with a `--memory` of 512 MiB were overloaded for 40 s, and one was made to apply slowly by a patch that held its database's lock.
  Its anonymous memory reached 912 MiB and was still growing. With the fix it stayed under 325 MiB, like the others', and no append failed. There was one run of each.
- **Second fix.** A member that applied nothing still grew by 2 MiB a second for each busy log. At 128 MiB beyond its last 600 entries it now drops every message, and so acts as if it were down until it has applied them.
- **Third fix.** Entries are bounded by size too. A member drops every message while a tenth of the node's memory waits to be written or applied. It keeps an eighth for slower members, and three eighths while it sends its database.
  With a `--memory` of 512 MiB and 30 entries of 1 MB a second, the largest anonymous memory of three nodes fell from 622 MiB to 337. There was one run of each.
  The mapped database still counts as resident. It is the kernel's cache, and cannot get a node killed.
- **Tests.** `TestAppendsSlowDownWhileAMemberHoldsTooManyEntries`, in `internal/meta/embedded`. Only the runs above had the nodes' reports in between.
  `TestAMemberThatAppliesNothingStopsTakingEntriesAndThenCatchesUp`, there too.
  So are `TestAMemberThatAppliesSlowlyHoldsABoundedBacklog`, `TestAMemberKeepsLargeEntriesOnlyUpToAShareOfItsMemory` and `TestEntriesCountAgainstAMembersMemoryUntilTheyAreWritten`.
- **Cost.** An overloaded log goes at the pace of its slowest member: about 8 MiB a second in that run, and 24 without the fix. Nodes' reports have a new field. A member that has dropped messages may need the whole database.
  So does one that is behind by an eighth of its leader's memory.
- **What is left.** Appends go on at 2 MiB a second while the database is sent, and the leader drops those beyond three eighths of its memory. The receiver then needs the database again.
  So on nodes of 1 GiB, a new member whose database takes over a minute and a half to send may not catch up until its logs are less busy.
  `TestALeaderKeepsWhatIsAppendedWhileItSendsItsDatabase`, in `internal/meta/embedded`, is marked. It only counts a transfer as under way, and shows the dropped entries. Nobody has run the repeated transfers.
  No fix has been built. Slowing the appends further was rejected on paper: one transaction would wait for seconds, its log would count as stalled, and a longer transfer would still fail.
  Try sending those entries from the write-ahead log.
