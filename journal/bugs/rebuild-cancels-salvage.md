# A node that answers a restore cancels the copying of an accepted loss

Found in a review, a hang. **Fixed.**

- **How it showed.** A late node answered while `accept-loss` was copying a segment. The copy was called off, and the segment stayed unreadable.
- **Cause.** Storing a rebuilt chain gave each segment a new version, which cleared the note of who is copying it. The next round then dropped the move.
- **Fix.** The note stays. Since a copy now outlives rebuilds, it takes effect only if the segment still has the bounds with which it began.
- **Tests.** `TestAMachineThatAnswersARestoreDoesNotCancelACopyWithFillers`, in `test/sim`. The check of the bounds has none.
- **Cost.** None.
