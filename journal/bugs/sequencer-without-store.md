# While only the sequencer's node cannot reach the metadata store, nothing repairs or swaps its log

CORE11, a broken promise. **Fixed.**

- **How it showed.** With only the store's ports cut at the sequencer, a dead replica was not replaced, and `swap --nodes n2,n3,n4` through another node never ended. The log served.
- **Cause.** Only the sequencer acts on those causes, and it first reads the chain from the store. The others leave a log that serves to its sequencer.
- **Fix.** From its second failure to read the store, the sequencer asks another node to make the handover: the swap's nodes first, then the standby, then the rest in turn.
  That node reads the store before it starts anything, so that while the store is down for all, a standby stays free to fail over.
- **Tests.** `TestALogIsHandedOverThoughItsSequencerCannotReachTheStore`, in `test/sim`.
- **Cost.** Protocol: a request to take over has one more field, which an older version ignores.
