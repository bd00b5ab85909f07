# A repeated `accept-loss` reports less than was lost

Found by a tester, a wrong answer. **Fixed.**

- **How it showed.** A striped log lost two stripes of its open segment, from position 2001 on. `accept-loss --yes` said that the loss began at 3801. The next one said that every entry from 2001 on could be read.
- **Cause.** The client had sent the request again. The node found that the log worked, because the first attempt had just let it go on, and reported only the gap after the segment. The holes were not filled yet.
- **Fix.** A segment that is sealed during that check is examined like any sealed one. The command's "nothing is lost" now excepts what was given up already.
- **Test.** `TestARetryThatFindsTheLogGoingOnIsToldOfTheHolesToo` in `internal/control/repair`.
