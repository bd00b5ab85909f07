# A sequencer that gets pings but no appends keeps its log

Found by a model testing faults of the field, a stall. **Fixed.**

- **How it showed.** One node of five, the sequencer, had a path that dropped full-sized packets. Appends at the other four were still waiting after 60 and 120 s.
- **Cause.** The gateways asked for a handover, and dropped it whenever a probe of the sequencer succeeded. The probe is small, and a sequencer that has received nothing is not stalled.
- **Fix.** Each gateway notes whether its appends are served or starve. They starve after 3 s in which the sequencer's node answered pings, and no append of any log.
  [Such a gateway asks the sequencer](../../internal/control/controller/starved.go), which must hold nothing up, and must have neither received nor answered any of that node's appends for 3 s. Only then does it ask every node.
  If more nodes starve unseen than are served, the log goes to a third node, since the fault may be at either end. The same run now waits 4.2 s.
- **The first form** asked the sequencer only whether its queue was empty. A backlog of seconds that had just been worked off, or answers that were late, would have passed for this fault. It also let a starved gateway act on a probe that timed out, which an overloaded sequencer's may.
- **Cost.** A message, from cluster version 5, and three writes to a map for each submission. A lone gateway whose own link is at fault moves the log among healthy nodes, until its clients leave it.
  A gateway that is outvoted fails its appends after 5 s, as before, so that its clients move. A new log can still be placed on the bad node, and leaves it in the same way.
- **What was weighed.** To stop believing the probe after 3 s would also end a sequencer that is replaying or waking, and let a gateway with a bad link take the log.
- **Tests.** `starved_test.go`, in `test/sim`.
