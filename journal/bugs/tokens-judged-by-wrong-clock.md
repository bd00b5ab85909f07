# With one node down, a node with a wrong clock takes expired access tokens and refuses valid ones

Found by a model testing the core, access. **Fixed.**

- **How it showed.** One of three nodes had a wrong clock, and another was killed. An hour behind, the first took a token that it had refused as expired.
  Two hours ahead, it ended a follower with `UNAUTHENTICATED`, and made a token for 5 s that lasted two hours.
- **Cause.** When no majority of the clocks agreed, the node went back to its own, and dropped the correction that it had.
- **Fix.** [The last agreed time runs on](../../internal/cluster/health/clock.go). A node that has had none takes any clock that answers to be possibly right. It gives `REFUSED` for a token on which those differ, also to a database replica that would need to judge one.
  It makes no token whose life they would change by over a hundredth. A node that starts waits for the others' clocks, and uses its own only if none answers for 2 s. `node drain` had the same mistake, and now needs an agreed time.
- **Tests.** `TestAWrongClockJudgesNoAccessTokenWhileANodeIsDown`, in `test/e2e`, `TestATimekeeperKeepsTheAgreedTimeOrSaysThatItHasNone`, in `test/sim`, and `TestATokenThatOnlySomeClocksCallExpiredIsWorthARetry`, in `internal/serve/auth`.
- **Cost.** Those refusals, and one ping before a node with `--certs` is ready.
