# A disk forgets its oldest move

Found by a model reading the code, a possible loss. **Fixed.**

- **How it showed.** Only in a test. A disk moves 17 times with no vouch, while its first machine runs on behind a cut. A group then vouched for the incarnation on that machine, so a seal could end below what it had acknowledged.
- **Cause.** The list of moves was bounded at 16.
- **Fix.** No move is dropped before an operator's vouch. Those before the last 16 lose only their lists of addresses, without which no witness vouches for them.
- **Cost.** About 50 bytes of `node.json` for each older move.
- **Test.** `TestADiskThatMovesOftenStillKnowsOfItsFirstMove`, in `internal/cluster/vouch`.
