# Nothing bounds the logs that the admin of a prefix makes

SEC14, a crash. **Partly fixed.**

- **How it showed.** By reading, and by measuring about 150 KB on each node for each log of 16 stripes, up to 1,256 logs. Nobody ran it until a node
  died.
- **Cause.** The only limit was 300,000 segments in all. The tombstone of each deleted name also stays for good, in the store and in every mirror.
- **Fix.** A node refuses to make a log once the logs, counted at 150 KiB each, would take a third of its memory. It counts those that it is making
  too. It refuses a new name once all the names would take an eighth, or number a million.
- **Tests.** `TestALogsAdminCannotMakeMoreLogsThanANodeHasMemoryFor`, in `internal/control/repair`.
- **Cost.** About 1,900 logs with `--memory 1GiB`, and 16,000 with 8 GiB. The bound is the cluster's and not each principal's, so whoever reaches it
  keeps the others from making logs. Each node goes by its own memory, so give all the same.
- **Attack.** Three nodes with 331 logs were restarted with memory for 145. The cluster was healthy, a log took an append and one was deleted. Only a new log was refused, with the reason.
- **What is left.** The admin of one prefix can use up the limit, and nobody else can then make a log. `TestOneTenantsLogsLeaveRoomForAnothers`, in `test/sim`, is marked.
  By reading, a dozen of that admin's logs can likewise take [a node's memory for tokens](deduplication-memory.md), and leave the others 128 KiB each. That has no test.
  No fix has been tried yet. Try recording which principal made each log, and letting a principal have more logs or memory only while it holds less than is still free.
