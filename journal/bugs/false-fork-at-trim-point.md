# A reader at the trim point is told of a fork that never was

Found by a tester, a wrong answer. **Fixed.**

- **How it showed.** A log took three entries, was handed over three times while idle, and was trimmed to its tail. A reader that resumed there got `FORKED`, and was told to discard all that it had read. Nothing had been restored.
- **Cause.** Once the reader's segment was dropped, the node took its ID from the next segment's description. That names the previous segment even if it had no entries.
- **Fix.** The chain's head keeps the ID and end of the last dropped segment that had entries, and the description is no longer read. A restore forgot that field, and the reader went unchecked, until the manifests kept it too.
- **Tests.** `TestAReaderAtTheTrimPointIsNotBeyondAFork` and `TestAReaderAtTheTrimPointIsCheckedAfterARestore` in `internal/control/repair`.
