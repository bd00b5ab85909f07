# An archive that a log no longer uses stops its restore

Found by a tester, an outage that led to a loss. **Fixed.** The first fix lost data, and was undone.

- **How it showed.** A log was archived once, and later trimmed past that. The archive was switched off. A restore with every disk waited for it, and `accept-loss` took 50 acknowledged entries out of the log.
- **Cause.** A chain keeps the target of its last move, and manifests list that among the log's archives for ever.
- **Tried.** To list it only while the chain had a segment that the move covers.
- **Attack.** A tester archived there again after a backup, or after copying the disks. A restore from those no longer looked in the archive: it kept 2 of 30 entries, and gave their positions again without a word.
- **Rejected.** To ask such a target, but not wait for it. That gives up the same entries if it is away just then. Current disks with an unused archive look just like older disks with one that was used again.
- **Fix.** The restore still waits, but `status` names `--without-archive URL`, and `accept-loss` is refused. With that flag the log goes on with all that the disks have.
- **Cost.** One more restore, unless the flag is given the first time.
- **Tests.** `TestARestoreWithoutAnArchiveThatIsNoLongerUsedLosesNothing`, in `test/e2e`, and `TestASilentArchiveIsLeftOutByNameAndCostsNoEntry`. `TestARestoreAsksTheTargetOfAMoveThoughItCoversNoSegment`, in `internal/recovery`, guards against the attack.
