# A retry that waited through a pause of all nodes got `EXPIRED`

Found by the recorder, a false error. **Fixed.**

- **How it showed.** In `expiry`, seed 825, a named writer repeated a token inside the window, while all nodes were frozen for two windows. It got `EXPIRED`. Nothing was lost or landed twice.
- **Cause.** The first batch after the pause aged the deduplication table by all of it, before the retry had been read.
- **Fix.** A sequencer that has been paused for half a second counts the time only from when it came back.
- **Tests.** `TestAPauseOfAllNodesDoesNotCountAgainstTheWindow`, in `test/sim`.
- **Cost.** Writers are remembered for longer: by the pause, and the idle time before it.
