# A rehearsal can become an archive's owner, and a deletion can land after a takeover

A1.22, a loss. **Fixed.**

- **How it showed.** By reading, and now by two tests. With both owner records lost, a restored cluster claimed the log and deleted its segments. And a deletion that the old owner has sent lands after `take-archives` has returned.
- **Cause.** A missing record meant that the log was free. Reading the record and deleting an object are two requests.
- **Fix.** A rebuilt chain names the archives that the log had, and there a missing record counts as the owner `unknown`, from which only `take-archives` takes the log.
  No store can make a deletion conditional on another object. So the owner writes a mark for the segment and then reads its record again, and a takeover changes one record and then lists the marks. One of the two sees the other.
  The takeover copies each marked segment to names that the old owner has not listed, and only then changes the second record. A read that misses an object looks for such a copy.
  What the old cluster had deleted before the takeover is gone, as it always was: until then it is the owner.
- **Tests.** `TestARestoredClusterDoesNotClaimAnArchiveThatHasLostItsOwnerRecords`, in `test/e2e`. In `internal/loglets/archive`, `TestNoDeletionOfTheOldOwnerLandsAfterATakeover`, and
  `TestASegmentOutlivesItsOldOwnersDeletionWhereverATakeoverMeetsThat`, which holds back each request in turn and cuts the takeover short. No real bucket was used.
- **Cost.** An optional field in a chain's head. A restored cluster whose records are lost needs `take-archives` again. A deletion takes four more requests, and needs room for an empty object, so a bucket
  that refuses every write over its quota must be given more first. The store must list what has been written, as S3 does; an NFS mount must not cache directories. An old cluster on `66ff66f` writes no marks.
