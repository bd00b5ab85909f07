# A scrub that ends as a damaged database arrives lets the member answer

Found in a review, leading to a wrong answer. **Fixed.**

- **How it showed.** Only by reading. A member that is sent a damaged database stops answering. If a clean scrub of its old one ended just then, it answered again until the next, a second later.
- **Cause.** The scrub's verdict overwrote the later one. So did that of the check at a member's start.
- **Fix.** A clean verdict ends the withholding only if no damage is known, and both are decided under one lock.
- **Test.** `TestAScrubThatEndsAsDamageArrivesDoesNotLetTheMemberAnswer` in `internal/meta/embedded`, which makes the calls in that order.
- **Cost.** None.
