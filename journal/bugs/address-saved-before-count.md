# A moved node's address is saved before its count

Found in a review, a hang. **Fixed.**

- **How it showed.** By reading. A peer must save a moved node's count [before its new address](replaced-machine-returns.md), and `SaveCountOf` could return before the count had come.
- **Cause.** It waited for any question to that node to end. An earlier one, to the old address, usually fails just then.
- **What it could do.** After a power cut in those milliseconds the peer has the address alone. The old machine then waits for another peer or for the store, where it would have been refused at once.
  It gives no wrong answer, since it says nothing to a peer that has its name elsewhere. A moved node that does not answer at all leaves the same state.
- **Fix.** `SaveCountOf` waits for its own question.
- **Test.** `TestSaveCountOfWaitsForTheAnswerToItsOwnQuestion`, in `internal/cluster/vouch`.
