# A restore takes an archive's second name for its mirror

Found by a model testing the operator's tools, an outage. **Fixed.**

- **How it showed.** A log's policy was changed to a second name of the same S3 server. After a restore, each segment had the two names as its archive and mirror. One lost object then made a segment unreadable, though the real mirror had it.
- **Cause.** A segment was found at three locations, which no recorded pair covered, so the rebuild took the first two.
- **Fix.** It [prefers a recorded pair](../../internal/recovery/walk.go) at both of whose locations the segment was found.
- **Cost.** None.
- **Test.** `TestASecondNameOfAnArchiveDoesNotTakeTheMirrorsPlace` in `internal/recovery`.
