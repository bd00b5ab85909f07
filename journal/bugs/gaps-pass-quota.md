# Imported gaps pass a quota

Found by a model testing access control, a broken promise. **Fixed.**

- **How it showed.** A tenant that was past its quota imported gaps of one position. Each made a segment, and its use rose to five times the limit in six seconds.
- **Cause.** The sequencer asked the quota about a copier's entries and reports, and not about its gaps.
- **Fix.** It asks about every record of a copier but a promotion, and the node passes the refusal on.
- **Tests.** `TestAStandbyImportsNoGapPastItsQuota` in `test/e2e`.
