# After a restore from an archive alone, the next takes the log's own segments for a rehearsal's

Found in a review, a loss. **Fixed.**

- **How it showed.** By reading. A log had been restored once, and had archived since. All its machines were lost, and it was restored from the archive. A third restore would have left those segments out, as missing.
- **Cause.** A chain listed only the restores that some node knew of, and an archived segment of any other counts as [a rehearsal's](rehearsal-replaces-live-log.md).
- **Fix.** A chain that no node remembers also lists those of its segments.
- **Tests.** `TestARestoreFromAnArchiveAloneAsksWhichHistoryIsWanted`, in `internal/recovery`, checks the list.
- **Cost.** None.
