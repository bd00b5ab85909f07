# `take-archives` misses an archive that segments are yet to move to

Found by a tester, a hang. **Fixed.**

- **How it showed.** After a restore the command succeeded, and a move then waited, because the old cluster still owned its destination. `status` said to give the command again.
- **Cause.** It looked at the policy, the segments and the garbage, but not at where an operator had sent segments whose move had not begun.
- **Fix.** It takes that destination too, while some segment is still to go there. An archive that the log is sent to only afterwards still needs the command again.
- **Tests.** `TestAnArchiveThatSegmentsAreYetToMoveToIsTakenOverToo`, in `internal/control/repair`.
- **Cost.** None.
