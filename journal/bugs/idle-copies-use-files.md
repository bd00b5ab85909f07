# Idle copies use up a low limit on open files

STOR12, a hang. **Fixed.**

- **How it showed.** With a limit of 512 and one client, the cluster stopped at 440 segments.
- **Cause.** The disk kept up to 2,048 files open whatever the limit, while the node set only a twentieth of that aside for itself.
- **Fix.** Idle copies get half of what is set aside, and 2,048 at most.
- **Tests.** `TestANodeHoldsMoreCopiesThanItMayOpenFiles`, in `test/e2e`.
- **Cost.** Under a limit below 82,000, files are reopened sooner: at 20,000 a node keeps 500. The shipped unit's limit is 262,144.
