# Mending an archive overwrites batches that were given up

Found by a tester, a loss. **Fixed.**

- **How it showed.** An archived segment lost the second half of its part, and that loss was accepted. The part returned whole, but without its index. After the next scrub, `given-up save` found 50 of the 100 entries.
- **Cause.** A segment that is cut keeps its placement, and a repair writes all of a location again, at the segment's new length.
- **Fix.** Before [a fill](../../internal/loglets/archive/fill.go) replaces the last part, it searches what is there. If that has intact batches beyond the end, it copies the part to a name that searches read and that only the placement's deletion removes.
- **Cost.** One listing for each segment that is archived.
- **Tests.** `TestMendingAnArchiveOverwritesNothingThatWasGivenUp` in `internal/control/repair`.
