# A simulated node answers before its first count is on its disk

Found by the simulator, a false alarm. **Fixed.**

- **How it showed.** With seed 728 a log waited for an operator's word for a disk that was intact.
- **Cause.** An incarnation answered a ping, was named in a segment, and had lost power before its first count was saved. A disk that does not know an incarnation passes for an older copy. A real node cannot get there: only its answer to a ping tells its incarnation, and it [accepts no connection](../../node/incarnation.go) until that count is saved.
- **Fix.** [What other nodes send](../../test/sim/network.go) to a simulated node waits likewise. The product is unchanged.
- **Test.** `TestAnIncarnationThatDiesBeforeItsFirstCountIsInNoSegment` in `test/sim`.
