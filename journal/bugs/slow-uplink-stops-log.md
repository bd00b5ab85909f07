# One node with a slow uplink can stop a log on `etcd` for as long as that lasts

Found by a tester of the core, an outage. **Fixed.**

- **How it showed.** One node of five could send only 2 Mbit/s, behind a queue of 100 ms, and a log on `etcd` took 300 KB/s. For about one node in five, no append was acknowledged until the limit was lifted, for up to 99 s.
  Every node failed to prepare a segment, because etcd timed out. A log on `quorum` once waited 25 s, through nine handovers of its sequencer to itself.
- **Cause.** Two.
  A sequencer whose loglet fails succeeds itself however often that happens (`nextSequencer`), since its small begins commit and its pings arrive.
  And the protocol's Raft leader kept the lead while its heartbeats got through, which has [a page of its own](slow-uplink-keeps-raft-lead.md).
- **Fix.** A sequencer asks another node to take over if its segment breaks within 30 s of mending the last, or if it has been failing to replace it (`rescuer`).
  The second case was found while testing the first: on `striped`, each begin waited behind what the node had already queued. It does not ask if a replica's failure or an accepted loss explains the break.
- **Tests.** `TestALogOnEtcdLeavesASequencerWhoseUplinkIsSlow` and `TestALogLeavesASequencerThatCannotSucceedItself`, in `test/sim`.
- **Attack.** A pinned log kept going back to the slow node, with 32 handovers in 90 s, since most often another node had taken the log from it, and that earned it no penalty.
  It does now, and the same run had 7: `TestAPinnedLogReturnsEverMoreRarelyToANodeThatCannotServeIt`.
- **Attack.** A review saw that only one node was ever asked. In the simulator, with that request lost, the log stayed for the whole minute. The sequencer now tries once by itself, and then asks the next:
  `TestALogLeavesASequencerThatCannotSucceedItselfThoughItsRescuerFails`.
- **Cost.** If the fault was not the sequencer's, the log moves for nothing, or waits up to 5 s for each node that is asked. After such a move it stays for 8 s, then 32, and so on.
