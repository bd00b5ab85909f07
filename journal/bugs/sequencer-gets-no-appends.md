# A sequencer that gets pings but no appends keeps its log

Found by a model testing faults of the field, a stall. **Open.**

- **How it showed.** One node of five, the sequencer, had a path that dropped full-sized packets. Appends at the other four were still waiting after 60 and 120 s.
- **Cause.** The gateways ask for a handover, and drop it whenever a probe of the sequencer succeeds. The probe is small, and a sequencer that has received nothing is not stalled.
- **What was tried.** Each gateway notes whether its appends are served or starve. They starve after 3 s in which the sequencer's node answered pings, and no append of any log. Such a gateway asks every node.
  If more nodes starve than are served, and the sequencer holds nothing up itself, the log goes to a third node, since the fault may be at either end. The same run then waited 3.6 s.
  That adds a cause of handovers, and has not been through the sweep of seeds or the tests under load, so it is not in this release.
- **What was weighed.** To stop believing the probe after 3 s would also end a sequencer that is replaying or waking, and let a gateway with a bad link take the log.
- **Tests.** `TestALogLeavesASequencerThatGetsPingsButNoAppends`, in `test/sim`, is marked. `TestOneGatewayThatStarvesMovesNoLogThatServesAnother` holds what a fix must keep.
