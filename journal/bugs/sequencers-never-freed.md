# A node's memory grows at every roll of a segment

A model testing the core at its limits found it, a crash with no fault. **Fixed.**

- **How it showed.** With 900 writers, each roll left about 250 KB behind. After 1,200 rolls a node with `--memory 384MiB` had over 400 MiB resident.
- **Cause.** A sequencer that passes its queue on points to its successor, and a log's first sequencer stayed reachable from the closure of a task that had ended. So it kept all the others. A replica also kept about 250 bytes for every copy that it had ever heard of, so as to refuse late messages.
- **Fix.** A task drops its closure when it ends, and a sequencer its successor when it retires. A replica shrinks the state of a sealed copy to a tombstone, and keeps the last 32,768 to 65,536 of those. Once it has forgotten any, it takes a copy that it does not know for sealed, until it is asked to prepare that copy.
- **What was considered.** Forgetting tombstones by age alone. A sequencer that had been frozen for longer would find its replicas open again, and pass a tail check.
- **Tests.** `TestATaskThatHasEndedKeepsNothingThatItWorkedOn` in package loop, `TestASequencerThatHasBeenSucceededOnItsNodeIsFreed` in `test/sim`, and `TestAReplicaForgetsOldCopiesAndReopensNone` in package quorum.
- **Cost.** After 65,536 segments in one run of a node, a replica that gets a segment's first batch ahead of its prepare refuses it, and is replaced as if it lagged.
