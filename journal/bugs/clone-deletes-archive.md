# A cluster started from copied disks deletes the live archive

Found in a review, a loss. **Fixed.**

- **How it showed.** Copies of all disks were started without a restore, and a log was deleted there. The live log lost 100 entries, from its archive and from the mirror.
- **Cause.** An archive knows a log's owner by the cluster's ID, and only a restore draws a new one.
- **Fix.** A cluster [gives notice a day before it deletes](../archive-owners.md#two-clusters-with-one-id), and a cluster that still has the segment objects. Neither then writes or deletes that log's segments there until `metadata take-archives`.
- **Later.** A live cluster that is down, or cannot reach the archive, for the whole notice has [a fix of its own](clone-takes-silence-for-consent.md).
- **Tests.** `TestAClusterOnCopiedDisksLeavesTheLiveArchiveAlone` in `test/e2e`, and `notice_test.go` in `internal/control/repair`.
- **Cost.** An archive holds one more day of segments, unless `metadata purge-archives` frees them. Each node lists the notices at each location every five minutes.
