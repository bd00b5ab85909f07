# A sequencer waits for a node that restarted as it was asked to take over

Found by the simulator, an outage. **Fixed.**

- **How it showed.** In seed 40000012472, of four nodes, a replica was back 27 ms after a power cut. Its segment had not been replaced when the sequencer died 3.7 s later, so the log waited for `node vouch`.
- **Cause.** The sequencer had asked that very node to make a swap, and the request was lost. It gave up only on a node that is down, and mends nothing while it waits.
- **Fix.** It also gives up when the node has a new incarnation.
- **Tests.** `TestASequencerDoesNotWaitForANodeThatRestartedAsItWasAskedToTakeOver`, in `test/sim`.
- **Cost.** None.
