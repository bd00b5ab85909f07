# A replaced copy is deleted, though it has become the only intact one

Found by a tester, a loss. **Fixed.**

- **How it showed.** A segment was archived while one of its nodes was down, and the archive then lost half of it. The node returned before anyone had accepted the loss, and deleted its intact copy.
  An archive that a segment had left did the same when its notice ran out.
- **Cause.** Garbage was deleted on the word of the move that had replaced it, however long ago that was.
- **Fix.** A garbage record's key ends in its time. If it is over 30 s old and its segment is still in a log, [the collector](../../internal/control/repair/earlier.go) first reads all of the segment where that is now.
  If any batch fails, the copy stays in its bin, until the segment can be read or an accepted loss sets the copy aside. A directory with a new identity sets such a copy aside at once, and so does a node that cannot tell which segment a stale copy holds.
- **Turned down, on paper.** To check before every deletion would have each migration read its segments three more times. To trust the chain's `Whole` would miss all damage since the last scrub.
- **Cost.** A node that returns reads each segment that was moved without it once more, at the rate of repair. Each stale item also costs a read of one batch, and a pass over the chains in memory.
- **Later.** Repair did not read from such a copy, which has [a fix of its own](repair-ignores-replaced-copy.md).
- **Tests.** `internal/control/repair/replaced_test.go`.
