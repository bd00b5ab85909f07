# The scrub of the archives skips what was due while its node was down

Found by a model testing the operator's tools, damage that is noticed late. **Fixed.**

- **How it showed.** A segment that was due during a restart, or while the scrub was behind, waited for another period.
- **Cause.** Only the scrub of the disks recorded how far it had got.
- **Fix.** The node's record has both times, in the same write.
- **Test.** `TestTheScrubOfTheArchivesMakesUpForTheTimeThatItsNodesWereDown`, in `internal/control/repair`.
