# An archive that a log no longer uses stops its restore

Found by a tester, an outage that led to a loss. **Fixed.**

- **How it showed.** A log was archived once, and later trimmed past that. The archive was switched off. A restore with every disk waited for it, and `accept-loss` took acknowledged entries out of the log.
- **Cause.** A chain keeps the target of its last move, and manifests listed that among the log's archives for ever.
- **Fix.** They list it only while the chain has a segment that the move covers. So a new order for the same archive is saved at once, and a description's target counts only if the newest manifest has another.
- **Tests.** `TestARestoreAsksTheTargetOfAMoveOnlyIfItMayHaveASegment`, in `internal/recovery`.
- **Cost.** None. A restore still asks the target if no node remembers the log, or if segments are missing.
