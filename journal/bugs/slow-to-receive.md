# A sequencer that was slow only to receive kept its log

A2.15, an outage. **Fixed.**

- **How it showed.** In the simulator, one node of five could receive only 2 Mbit/s. Its log stayed there, at that rate, however long the backlog grew.
- **Cause.** A sequencer looked for a better node only if its own batches queued to leave, or its heartbeats stalled. Here the queue is before it, and it sees an easy load.
- **Fix.** Each submission says how long its gateway's answers take. If that is far longer than the sequencer itself takes, for 2 s, the [load test](../failure-detection.md) is run the other way round:
  the node draws filler from the others, and the log moves to one that can draw twice as much. If it is the gateway that is slow to send, or every node is alike, nothing moves.
- **Tests.** `TestALogLeavesASequencerThatIsSlowToReceive` and `TestALogStaysIfEveryNodeIsSlowToReceiveOrOnlyAGatewayToSend`, in `test/sim`. It has not been run on real links.
- **Cost.** While submissions queue, a load test of a quarter of a second in every eight. A submission has a new optional field, and there are two new calls between nodes, which 0.1.0 refuses.
