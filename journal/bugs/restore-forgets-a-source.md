# A restore forgets that a log is a copy of another

Found in a review, a wrong answer. **Fixed.**

- **How it showed.** A metadata restore found no segment of a standby, and rebuilt it as an ordinary log.
- **Cause.** Only the segments' descriptions named the source. The stand-in for a last segment without a description had none.
- **Fix.** Each node's manifest records the open segment's source, and a stand-in takes that.
- **Test.** `TestACopyOfWhichNoSegmentIsFoundKeepsItsSource` in `internal/recovery`. No test covers a last segment whose description is damaged.
