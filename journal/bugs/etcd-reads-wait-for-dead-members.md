# Accepting a loss on the etcd protocol takes most of a minute

Found by an end-to-end test, a slowdown. **Fixed.**

- **How it showed.** With every member of the `etcd` protocol stopped, one `log accept-loss --yes` took 51 s.
- **Cause.** The command asks twice about each segment. Each answer took six reads in turn, and each read waited 1.5 s for members whose nodes were known to be down.
- **Fix.** A read waits 300 ms while no majority answers and no member's node is up.
- **What is left.** An attempt to seal still waits 5 s, and the command waits up to 15 s for the log to go on.
- **Tests.** `TestAReadWaitsLongOnlyForMembersThatMayBeUp` in `internal/loglets/etcd`.
