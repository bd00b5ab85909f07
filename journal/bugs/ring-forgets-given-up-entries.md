# Entries that only a ring has are given up, and not saved

Found by the suite, a loss. **Fixed.**

- **How it showed.** Story 18 of `test/restores` lost all three replicas of a segment, and its oracle found three entries in the holder's ring that were neither readable nor set aside. For a while the oracle ignored rings, and the guarantees had an exception.
- **Cause.** A restore found a ring only through its segment's description, which only replicas have, and used it only for the last segment. A holder that was away during an accepted loss forgot its batches when it returned.
- **Fix.** A restore reads the segment's ID from the ring's own batches, and takes them as a remnant. What is proven stays in the log, and the rest goes to the operator's file. A sealed segment whose files fall short is completed from its holder.
  Whatever no log then has, the holder sets aside under `given-up/` before it forgets: once after a restore that gave anything up, and for each segment that an accepted loss has touched.
- **Not covered, by design.** A seal gives the replicas all that the holder has, and the ring then forgets the segment within five seconds, even if all three replicas die just then.
- **Rejected.** Turning the ring into ordinary copies before a restore would need no new case, but such a copy passes for one of a finished move, and so for proof that the segment was sealed.
- **Tests.** `test/sim/ring_remnant_test.go`. The oracle of `test/restores` searches each ring's blocks that are in use.
- **Cost.** After a restore that gave something up, a holder may also set aside batches that were only trimmed, since a batch does not name its log. A restart may set the same batches aside again, until the segment's record is purged.
