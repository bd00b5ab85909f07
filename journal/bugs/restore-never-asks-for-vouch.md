# A restored log stays read-only, and nothing asks for the vouch that it waits for

A hang, and wrong advice. **Fixed.**

- **How it showed.** `TestALogGoesOnThoughOneMachineIsLostWhileARestoreCopiesItsLastBatches` failed at its seed 13, which the suite does not run. With two of three machines intact, the log's refusal
  said for good that a running node had not answered, and pointed to `accept-loss`.
- **Cause.** A node that has heard from fewer nodes than the stored chain's authors leaves that chain alone, so that what they found is kept. Here all three had been heard, each by itself, when one was lost.
  The other two found in every round that the log needed `node vouch`, and never stored that. The refusal is right, since under five nodes nothing else can vouch for those disks. Only the advice was missing.
- **Not the heartbeats.** The same rule is in 0.1.0. [Slower heartbeats](../degraded.md) only changed which seeds lose a machine at that moment.
- **Fix.** Such a node still keeps the stored chain, but puts its own reason in it if that asks for a vouch, or if the stored reason is its own. It does so once for each view, so nodes do not take turns.
- **Rejected.** Storing that node's whole chain would drop the intact entries that only the others had found, which `accept-loss` must write to its file. A line in `status` alone would leave the wrong advice in every writer's error.
- **Tests.** `TestARestoreAsksForAVouchThoughItHadHeardFromTheMachineThatIsLost`, in `test/sim`, reaches that state in two ways. Each fails at all three seeds without the fix.
- **Cost.** A few more writes to the store during such a restore.
