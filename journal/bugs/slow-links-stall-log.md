# With a slow link and a second fault, or with every link slow, a log may stall for over 10 s

Found by testers, an outage. **Open.** Nothing was lost or answered wrongly in any run.

- **How it showed.**
  1. A sequencer dies with 6 MB in flight, and one of the other two replicas is slow to receive. In the simulator the takeover took 12 to 13 s at 4 MiB/s, 38 to 65 s at 1 MiB/s, and had not ended after 100 s at 256 KiB/s. On real processes it took 5 to 12 s at 32 Mbit/s and 13 s at 8, and had not ended after 90 s at 2.
  2. Five nodes can each send 20 Mbit/s, and a log on `etcd` takes entries of 900 KB. A tester had 2 appends answered in about a minute, with a gap of 25 s. 0.1.0 had 7, with one of 18 s. At 25 and 35 Mbit/s, 0.1.0 had the fewer.
  3. Two nodes of five have slow uplinks, and one is the sequencer of a log on `etcd`. Appends waited for 11 and 13 s, in two turns of four.
  4. In the simulator, five nodes with links of 6 Mbit/s are flooded with entries of 1 MB. The backlog of 30 MiB has not drained after two minutes. At 8 Mbit/s [it does](overload-collapse.md). This was not traced.
- **Cause.**
  1. The seal must copy what was in flight to that replica. Each node that tries sends all of it in one call, and a call that times out stays queued before the next.
     The appends that another replica had relayed to it stay queued too, though the seal has made them useless. In the marked test they alone fill the link for over 15 s.
  2. An entry takes the leader 1.4 s to send. That is longer than it waits before it [resigns](slow-uplink-keeps-raft-lead.md), and about as long as a loglet may stall. Each resignation and handover sends the entry again.
  3. Not traced. Each slow node has a remedy that takes some seconds, and they seem to come one after the other. That is so when [the first node that a sequencer asks to take over](slow-uplink-stops-log.md) fails too, which takes 11 s in the simulator.
- **Tried.** Having [a slow node stand back](slow-node-hogs-takeover.md) mends the case in which no seal needs it, and does nothing for the first.
  A seal that copies in parts was built for that, and failed. Its parts grew while they were quick, and rival nodes chose theirs at random from what the replica lacked. On real processes it took 33 s at 8 Mbit/s, and 68 s and over 90 s at 2.
  Nor did it help to cancel a node's seal as soon as it meets a rival. Neither was kept. Try first having a sealed replica drop what it has yet to relay, for which the mesh must be able to withdraw frames.
  There was no time for the others, and a leader that waits longer before it resigns would help the second and hurt the third.
- **Tests.** `TestATakeoverIsPromptThoughAReplicaThatItNeedsHasASlowLink`, in `test/sim`, is marked as expected to fail.
  `TestALogOnEtcdTakesLargeEntriesThoughEveryLinkIsSlow` and `TestALogOnEtcdLeavesBothASequencerAndARaftLeaderWhoseUplinksAreSlow`, in `test/e2e`, are marked as failing sometimes. The last failed in two runs of six.
