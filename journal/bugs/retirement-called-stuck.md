# `node retire --wait` calls a dead node's retirement stuck while all is well

Found by a model testing the core, a wrong status. **Fixed.**

- **How it showed.** With no segment left to move, the command failed after 30 s and suggested accepting a loss. The node retired 21 s later.
- **Cause.** The others read back every segment that the dead node had held, and that did not count as progress.
- **Fix.** A retirement is not stuck on earlier copies while some node reads back a segment that has not failed before.
- **Test.** `TestARetirementIsNotStuckWhileItsSegmentsAreReadBack` in `internal/control/repair`.
