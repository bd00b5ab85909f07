# Without a majority, the `etcd` protocol takes a slow member for one that has nothing

Found by a model reading the code, a loss. **Fixed.**

- **How it showed.** Only in a test. The member that answers first is behind, and another has more and takes over 500 ms. `Committed` gave the lower offset with no error, so `accept-loss` would have given up committed entries. `Held` likewise passed over them.
- **Cause.** Any failed read ended the search, since a member on a machine that is off times out too.
- **Fix.** A read of the remains is told which members' nodes are down. The silence of any other is an error, which refuses the loss.
- **Rejected.** Returning every timeout would refuse for ever while a dead machine's address drops packets.
- **Cost.** Beside such a machine, the last read takes a second where it took half of one.
- **Not tried.** A member whose node is up, and to which no connection can be made at all, counts as absent, like one whose disk was wiped. The other nodes are asked whether they can read the lost batches, but not for the commit point.
- **Test.** `TestASilentMemberProvesNothingUnlessItsNodeIsDown`, in `internal/loglets/etcd`.
