# An accepted loss forgets a fence that was raised before the lost positions

CORE8, a wrong answer. **Fixed.**

- **How it showed.** Fence 7 was raised, the log was swapped and trimmed, and all copies of the open segment were lost.
  After `accept-loss`, a leader with fence 3 appended again.
- **Cause.** Once the sealed segments were trimmed, only the open segment's checkpoint had the fence and its generation. With that lost, the table started empty.
- **Fix.** Each segment records the fence and the generation at its start, in the chain and in its description, from which a restore has them too. Each node's manifest has those of the open segment.
  A table that crosses a gap is raised to the last that is recorded up to the gap's end. A fence that was raised *in* the lost positions is still
  forgotten, unless a later segment had begun with it. [A lost end now shuts every leader out](lost-end-admits-old-leader.md).
- **Tests.** `TestAFenceThatWasRaisedBeforeALostSegmentOutlivesIt` and `TestAFenceOutlivesALostSegmentThatARestoreCannotFind`, in `test/sim`.
- **Cost.** Format: a segment and a manifest's record of a log have two more fields, which are left out while they are zero. An older version ignores them, and segments that it opened have none.
- **Attack.** With the metadata store lost together with all of the segment's copies, the fence was still forgotten. Hence the manifest's record.
