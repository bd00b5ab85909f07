# A connection that is evicted on its way to a poller stays open

Found by reading, before any release had it. **Fixed.**

- **How it showed.** A node that is short of memory or descriptors closes a connection just as that goes to a poller. The connection stayed open, and could never be evicted again.
  The moment is a few microseconds long, so this was never seen on a real node.
- **Cause.** The guard is given the way to hang up before the poller is told to adopt the connection. A poller ignored any order for a connection that it did not have, and the guard gives its order only once.
- **Fix.** The connection remembers the order, and is hung up as it is adopted.
- **Tests.** `TestAConnThatIsEvictedOnItsWayToAPollerIsHungUp`, in `internal/transport/direct`.
- **Cost.** None.
