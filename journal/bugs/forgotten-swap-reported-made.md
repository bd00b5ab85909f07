# A swap that gave way long ago is reported as made

Found by a tester's reading, a wrong answer. **Fixed.**

- **How it showed.** A swap's node is paused while its request and 16 later ones give way. It then answered with success and the open segment, of another layout.
- **Cause.** The chain remembers 16 requests that gave way. One of which it knew nothing was taken to have been made, and its segment trimmed.
- **Fix.** That follows only while the list has never been full. Otherwise the answer is `UNKNOWN`.
- **Test.** `TestASwapThatGaveWayLongAgoIsNotReportedAsMade` in `internal/control/repair`.
- **Cost.** On a log whose list is full, a swap that was made gets `UNKNOWN` too if its segment is trimmed away before its node hears of it.
