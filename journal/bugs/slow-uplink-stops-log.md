# One node with a slow uplink can stop a log on `etcd` for as long as that lasts

Found by a tester of the core, an outage. **Open.**

- **How it showed.** One node of five could send only 2 Mbit/s, behind a queue of 100 ms, and a log on `etcd` took 300 KB/s. For about one node in five, no append was acknowledged until the limit was lifted, for up to 99 s.
  Every node failed to prepare a segment, because etcd timed out. A log on `quorum` once waited 25 s, through nine handovers of its sequencer to itself.
- **Cause.** Two, of which only the first is confirmed, in the simulator.
  A sequencer whose loglet fails succeeds itself however often that happens (`nextSequencer`), since its small begins commit and its pings arrive.
  And the slow node seems to have been the protocol's Raft leader, whose heartbeats get through while its entries do not. The lead is moved only for [a slow disk](limping-etcd-leader.md).
- **Fix.** None has been tried, for lack of time. A sequencer whose segments fail twice at one position should ask another node to take over, and a leader that commits nothing should give up the lead.
- **Tests.** `TestALogOnEtcdLeavesASequencerWhoseUplinkIsSlow`, in `test/sim`, is marked. It shows the first cause only.
- **Cost.** None yet.
