# The balancer puts two copies in one zone if a holder is full or slow

Found by a tester, a broken promise. **Fixed.**

- **How it showed.** A segment had copies in zones a, b and c, and the node in a had a full disk. The plan moved the copy in b to an empty node in a. Repair undoes such a move, after which the balancer would plan it again.
- **Cause.** The plan knew only the zones of the nodes that take part, and a node that is full or degraded takes none. The property test drew holders only from those nodes.
- **Fix.** While a holder takes no part, the other copies of its segments move only within their own zones.
- **Tests.** `TestNoCopyJoinsTheZoneOfAHolderThatTakesNoPart` in `internal/control/balance`.
