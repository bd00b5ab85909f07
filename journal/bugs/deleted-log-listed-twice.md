# A read that begins as its log is deleted can crash the node

Found by a model reviewing the code, a crash that was never seen in a running node. **Fixed.**

- **Cause.** A gateway drops its state of a deleted log. A read's check that the log exists, or a tail check that had just been answered, made the state again, and listed the log a second time. The next review of that list would index an empty slice.
- **Fix.** The one function that makes the state keeps none for a deleted log.
- **Tests.** `TestACallThatOutlastsItsLogLeavesNothingBehind` in `internal/log/gateway`, which panics without the fix.
