# One of two voters is gone, and `status` names no way out

Found later, a broken promise. **Fixed.**

- **How it showed.** Three nodes had [shrunk to two voters](three-nodes-shrink-to-two.md). One of those was lost, and the other two nodes restarted.
  Only a restore could help, but `status` advised checking the network, or retiring the node, which needs the store.
- **Cause.** It names the restore when half of the members are down. A node that has not read the store since its start counts every node as a member.
- **Fix.** Whenever the store is silent and a node is down, `status` also says where to look if half of the voters are gone for good.
  It does so too beside the advice to vouch, which for a while hid it.
- **Tests.** `TestStatusNamesTheRestoreWhenOneOfTwoVotersIsGone`, in `test/e2e`.
- **Cost.** None.
