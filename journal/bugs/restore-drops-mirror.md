# A restore forgets a segment's mirror

Found by a tester of the tools, a loss. **Fixed.**

- **How it showed.** After a restore, segments were in the archive alone. When that lost objects, `accept-loss` offered to give up entries that were intact in the mirror.
- **Cause.** A log that had got its mirror later kept it only for the segments that were found there, even if it had not answered. And an `--archive` with another spelling counted as a second location, so a segment became its own mirror.
- **Fix.** A segment keeps the log's mirror unless that has been listed in full, has other segments of the log, and the backup does not name it for this one. Locations are compared as stores.
- **Tests.** `TestASegmentKeepsItsMirror`, in `internal/recovery`.
- **Cost.** A segment that had no mirror may be given one, which is copied once the archives have been taken.
