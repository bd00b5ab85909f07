# One flipped bit in a page of an embedded etcd's database ends the whole node at every start

Found by a tester of the core, a crash. **Fixed.**

- **How it showed.** A bit was flipped in a page's header or table on one stopped node. In 12 of 23 tries the node ended as it started, with a panic or status 74, and took its sound copies and its other member with it. So did a file that was cut short.
- **Cause.** bbolt walks every page as it opens a file, through its memory map and in a goroutine of its own.
- **Fix.** A member first walks the pages with plain reads, and checks their numbers, bounds and order, and the buckets' names. If that fails only the member stops, and is replaced.
  A member's start is no longer given up after a minute, which a large database could have taken already.
- **Tests.** `TestAMemberWithADamagedPageFailsToStartAndEndsNothingElse` and `TestEveryFlippedBitOfAPageIsRefusedOrCanBeOpened`, in `internal/meta/embedded`.
- **Cost.** One more pass over the database's keys at a start. A page that is damaged under a running member [still ends the node](mapped-file-read-fails.md), once.
