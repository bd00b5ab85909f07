# Repair does not use a replaced copy that is the only intact one

Found by a model reviewing the records of earlier bugs, an outage. **Fixed.**

- **How it showed.** A segment was archived or repaired while one of its nodes was down, and the new copies were then damaged or lost. The node returned and [kept its copy](replaced-copy-was-the-last.md), but the entries stayed unreadable. They came back only as a file, after `accept-loss`.
- **Cause.** Repair reads only the placement that the chain names.
- **Fix.** A collector that cannot read a segment takes it through [a round of repair](../../internal/control/repair/mend.go), with its earlier copy as one more source. That fills the present copies, or replaces lost holders, or finishes a move that an operator has asked for.
  The earlier copy may be on a node, in another archive, or in stripes on several nodes. It is deleted once all of the segment reads back without it. After an accepted loss nothing is mended, so nothing that was given up returns.
- **Turned down, on paper.** To put the earlier copy back into the chain. Its garbage record would still stand, and the check before its deletion would pass by reading that very copy.
- **Cost.** None while segments are readable. An earlier copy on a node is tried only once it is over 30 s old. One in an archive is [tried at once](earlier-archive-unused.md).
- **Tests.** `internal/control/repair/mend_test.go`. Those in `replaced_test.go` now keep repair from writing, and so still show that a copy stays while its segment cannot be read.
