# Clocks that are all wrong for a while trim a whole log

Found by a review by a model, a loss. **Fixed.**

- **How it showed.** Every node booted with a clock that was a month behind, and the clocks were then set. A log that keeps seven days lost all its 1,000 entries, which were seconds old. Clocks that were all ahead did the same at once.
- **Cause.** An age was the difference of two dates, each by a majority of the clocks. The boot sealed the open segment, and dated it a month back for good.
- **Fix.** Ages are measured on monotonic clocks, by [a stopwatch in each chain](../clocks.md#a-wrong-majority). No date precedes a segment's entries or the segment before it. The systemd unit follows `time-sync.target`.
- **Siblings.** A cursor's limit and archiving use the same ages. A notice of deletion from an archive was cut to ten minutes or less, and now runs for as long as the deleting node has measured, unless an operator vouches with `take-archives`.
  Clocks that were ahead deleted valid access tokens. One that a node has not seen run out is now kept for its lifetime, or a day if that is less.
- **Not affected.** The deduplication window already adds up monotonic intervals. Given-up copies go only by a purge, and nothing prunes snapshots or backups by a date. Unfinished uploads go by the storage's own clock, and their removal only fails a write.
- **Tests.** `stopwatch_test.go` in `internal/control/repair`, `age_test.go` in `internal/meta/chain`, and `TestWrongClocksOnEveryNodeTrimNothing` on real processes.
