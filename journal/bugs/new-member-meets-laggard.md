# A new member gives its membership up because another lags

Found by the suite, a delay. **Fixed.**

- **How it showed.** `TestABadDiskIsAFailedMachine` took 20.9 s to replace a slow disk's member. The new member was added six times.
- **Cause.** etcd asks the first of its peers for the memberships, and fails to start if they differ from those it was given. That peer was the slow one. The node then took
  its membership for spoilt and got another, of which the slow peer knew just as little.
- **Fix.** It keeps the membership, and starts again.
- **Tests.** `TestANewMemberOutwaitsOneThatLags`, in `test/e2e`.
- **Attack.** 19 replacements beside a peer that was paused again and again passed, though they may not have reached the new code.
- **Cost.** None. A peer that answers and never catches up still holds a new member back, until it is replaced itself.
