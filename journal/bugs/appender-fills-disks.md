# One principal's appends fill the disks, and every log's appends are refused

A4.3, access. **Partly fixed.**

- **How it showed.** It was a known limit, though [SECURITY.md](../../SECURITY.md) calls it a vulnerability if a client keeps a node from serving other principals.
  Whoever might append to one log could go on until the disks were down to their reserve. All logs then refused appends until something was trimmed. Reads went on, and nothing was lost.
- **Cause.** The logs share the disks, and nothing limited a log's or a principal's bytes. `--retain-bytes` bounds a log only if it is set, together with `--cursor-bytes`, and the log's admin can lift both.
- **Fix.** [Quotas](../quotas.md), which go by the same patterns as grants, and which a log's admin cannot lift. An operator has to set them.
  To refuse the largest log by default would need space that is kept back from it. A cluster with one large log would then stop early, or a second principal could take that space too.
- **Tests.** `TestALogThatFillsTheDisksStopsNoOther`, which sets a quota, and `TestAFullTenantWritesNothingUntilItTrims`, in `test/sim`.
- **What is left.** No quota is set by default, and without one the bug is as it was. `TestALogThatFillsTheDisksStopsNoOtherByDefault`, in `test/sim`, is marked.
  No fix for that has been tried yet. Try refusing the logs that store more than an equal share while some space is still free above the reserve, at the cost given above.
