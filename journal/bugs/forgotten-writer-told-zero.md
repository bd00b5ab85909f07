# A writer that a promotion has forgotten is told that its next number is 0

Found by a model testing the clients, a wrong answer. **Fixed.**

- **How it showed.** An HTTP writer went on at number 3 with a fresh epoch, as the documents said, and got `OUT_OF_SEQUENCE` with 0. It resumed from there, as they also said, and three entries landed twice.
- **Cause.** A forgotten writer may skip numbers only if it says with `settled` that it has their answers. The documents left that out, and the error gave 0 for "unknown".
- **Fix.** That error now says that the log remembers no append of the writer, and how each kind of writer goes on. The documents say the same. To take the number without `settled` would let a new pipeline's batches overtake each other.
- **Test.** `TestANamePassesOnlyOverNumbersThatItCanHaveSettled` in `internal/log/dedup`.
