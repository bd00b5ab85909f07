# The skip that an error asks for takes acknowledged commands away

DB12, a loss. **Fixed.**

- **How it showed.** A `raft.BatchingFSM` panicked on one command. The error named all eleven since the last check, and a skip of those removed ten
  that were acknowledged.
- **Cause.** A machine that gathers a batch before it runs it does not say where it failed, so the replica blamed the whole batch.
- **Fix.** After such a failure the replica goes back to its saved state or a snapshot, and applies that batch one command at a time. It answers
  nothing until it is as far as it was.
- **Tests.** `TestSkippingWhatABatchingFSMFailsOnKeepsAcknowledgedCommands`, in `replica/raftfsm`.
- **Cost.** Such a replica replays once more before it stops. If no command fails alone, it logs the error and goes on.
