# Choices inside the handover

- **Question.** Who drives a handover, and how is it written so that it can be checked?
- **Answer.** The next sequencer drives it. A sequencer has one named state, and each transition is written once, under the name that the model gives it.
- **Status.** It stands, but [a prepared successor](successor.md) has since taken the metadata store off its path, and [a majority](failure-detection.md) decides when a sequencer is lost.
- **Commits.** The first choices are in `a836454`. The state machine is `9698cba`, and the replay by heads `14b2691`.

**The next sequencer drives.** The alternative was one elected controller. It would add an election to the worst failure, a hop
to every handover, and a way to move the deduplication table. The standby already has the table and is already watching the sequencer.

**Planned swaps seal too.** A live sequencer could simply close at its mark and skip the seal, which saves a round trip. Then
the seal and its repair would run only in failures. Closing is kept for when the seal cannot finish, or [takes over a millisecond](backlog.md).

**Winning starts nothing.** A node takes its part from the chain, never from the result of its own compare-and-swap. A swap
that timed out can win later, and with an earlier tail than the one that its driver found on a second try.

**A segment is empty or opens with a whole checkpoint.** A checkpoint can span several batches. The first sketch recorded in the
chain which segments had a whole one, and walked back through the rest. It is simpler never to publish a mark inside a
checkpoint: a sealer that lands in one may then propose length 0, and a cold start reads exactly one segment.

**Every answer waits for a commit**, even "that is a duplicate" or "your sequence skips", and an empty batch is written if need
be. A deposed sequencer's table is stale, and its refusals would be wrong. One rule replaced a case for each kind of answer.

**Loglets know only offsets.** Giving them positions would make a seek one call, and every loglet would need an index. A reader
seeks once and then streams, so `Seek` searches by interpolation instead.

**Readers get the mark from the sequencer and the bytes from a replica.** Pushing batches from the sequencer would save a round
trip on a gateway that holds no copy, and would put every follower on the one link that limits the log.

**Nobody takes over from a sequencer that only they cannot reach.** On paper, two nodes cut off from each other took the log from
one another for ever. So a node deferred to any earlier successor that still heard the sequencer. That let a sequencer with one link
keep a log that it could not serve, and [a majority now decides](failure-detection.md).

## One state machine

A sequencer's phase was inferred from seven fields, spread with the handover's steps over six structs. No fault had been found there, but two had hidden in the
standby's invitation to gateways, which the model did not have. And nothing tied the model to the code but a reader's care.

| Option | |
|---|---|
| Keep the fields, and assert the combinations that may occur | The least change, but the states would still have no names. Not built |
| One state for the whole handover, across its nodes | No node knows that state, so no code could hold it. Not built |
| **One state for each sequencer, and a table of transitions** | Chosen. Each transition asserts where it starts from. `spec/states.pml` has the same table, and the simulator checks every run's transitions against it |

It was meant to change no behaviour. But two corners had to be narrowed to be given a name: only an open sequencer drains, and it passes its queue only to a successor
whose takeover is still under way. The invitation has a model of its own, `spec/invitation.pml`. [The sweep](runs/sweep.md) of 210,000 seeds then found no fault in the handover's safety.

**The replay.** A standby holds no copy, so on separate machines it read megabytes over one link while appends waited: 19 to 28 ms, where a replica took 1. Making the standby a replica again
would have put it on the write path. But the deduplication table needs only each record's head, so the replicas now send just those, and [the replay takes 3 to 4 ms](runs/separate-machines.md).

## What the first review found

An independent reading against the model found these before any test did.

- **A lost append.** Acknowledgements are cumulative, but a replica went on after a write had failed on a full disk. Its next
  acknowledgement covered the hole, so a batch could commit with one copy. A failure now lasts for the segment.
- **A log made twice.** A creation that won unheard, was deleted, and was then retried reused the identities of its segment.
- **A deletion despite a failed seal.** The reasoning was that a log too broken to seal acknowledges nothing. That is false when
  it is the deleter that is cut off.

## A successor that was not warm

Timers around each step of 60 swaps at peak showed at least four in which the new sequencer replayed for 70 ms or more *after* the chain had
moved. A node that was not the standby began by reading the open segment from its start, so it had a table and did not fetch one,
and it then caught up to a mark that was by then old. It now fetches the table, and catches up to fresh marks until that takes no time.
The other long waits of that run were writes and syncs that took 12 to 126 ms on all three replicas at once: they share one disk.

**A quick rolling restart ended in a failover.** A node that has returned is on probation for 2 s. A sequencer that was stopped within that time counted too few fit nodes
to hand over to, left at once, and was taken over by those same nodes, after 134 ms in the run that showed it. With data in memory, the rolling restart's test failed 4 runs of 16.
A stopping sequencer now takes a node on probation as a last resort, and 16 runs of 16 passed.
