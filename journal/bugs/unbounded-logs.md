# Nothing bounds the logs that the admin of a prefix makes

SEC14, a crash. **Fixed.**

- **How it showed.** By reading, and by measuring about 150 KB on each node for each log of 16 stripes, up to 1,256 logs. Nobody ran it until a node
  died.
- **Cause.** The only limit was 300,000 segments in all. The tombstone of each deleted name also stays for good, in the store and in every mirror.
- **Fix.** A node refuses to make a log once the logs, counted at 150 KiB each, would take a third of its memory. It counts those that it is making
  too. It refuses a new name once all the names would take an eighth, or number a million.
- **Tests.** `TestALogsAdminCannotMakeMoreLogsThanANodeHasMemoryFor`, in `internal/control/repair`.
- **Cost.** About 1,900 logs with `--memory 1GiB`, and 16,000 with 8 GiB. Each node goes by its own memory, so give all the same.
- **Attack.** Three nodes with 331 logs were restarted with memory for 145. The cluster was healthy, a log took an append and one was deleted. Only a new log was refused, with the reason.
- **The same kind.** The admin of one prefix could use up the limit on logs, names or segments, and nobody else could then make a log. A dozen of its logs could take [a node's memory for tokens](deduplication-memory.md), and leave the others 128 KiB each.
  Each limit now has [a margin](../../docs/production.md#what-one-tenant-must-leave-to-others) for those who hold little. A principal holds what [its grants cover](../../internal/meta/metastore/tenants.go), so older logs count too.
  The margins lie beyond the limits, so that nobody gets less than before. The cost is a sixteenth more logs and an eighth more memory for tables. Only 16,000 logs and a million names are never passed, so there a tenant with neighbours stops up to a sixteenth earlier.
  `TestOneTenantsLogsLeaveRoomForAnothers`, `TestATenantGetsTheWholeLimitOnLogsAndOthersStillGetSome` and `TestOneTenantsSegmentsLeaveRoomForAnothersLog`, in `test/sim`, and `TestOneTenantsTablesLeaveMemoryForAnothers`, in `internal/log/sequencer`.
  The first used to make all its logs as nobody, so it had no two tenants. The greedy one now has an access token.
