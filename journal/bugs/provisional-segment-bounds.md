# During a restore, `GetChain` gives sealed segments other bounds than they had

Found later, a wrong answer. **Fixed.**

- **How it showed.** In the recorder's `restores`, seed 11, for 5 s while only one node had answered. One segment ended five positions early, two were empty, and the next began 8,000 early. Reads there waited, and got the right entries.
- **Cause.** A rebuild crosses segments that it has not found with stand-ins (`walk.bridge`), and the answer does not tell those from real ones.
- **Fix.** The answer marks a segment `provisional` if it is a stand-in, or if its end is only its commit point, and `chain` prints "bounds not yet known".
  They are not left out, since `accept-loss` names the missing range by them, and a page of the chain has consecutive numbers.
- **Tests.** `TestARecoveringLogShowsNoOtherBoundsThanItsSegmentsHad`, in `test/sim`. The simulator now holds every other segment of every rebuilt chain against the one that was lost.
- **Attack.** A tester found that the recorder's B11 then let any `provisional` segment pass. It now does so only between a restore and the log's next acknowledged append.
- **Cost.** One field in the API, and an optional one in a recovering chain.
