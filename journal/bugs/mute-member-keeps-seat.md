# A member whose etcd ports alone are cut keeps its seat

A2.11, a hidden loss of margin. **Fixed.**

- **How it showed.** With the store's two ports cut at one member of three, and a fourth node free, it was still a member after two minutes. The loss of either other would have stopped the store.
- **Cause.** The leader judged a member only by its node's pings.
- **Fix.** A voter that leaves Raft's heartbeats unanswered for 5 s counts as down, and `status` names it. After `--repair-after` more it is replaced, if another node is free, and for ten minutes its node is the last choice for a new member.
  A node that has started gets a minute for its member to answer. This holds for both embedded clusters.
  With no node free it keeps its seat. Its node is not away and still vouches for the others, and it votes again as soon as its ports are mended.
- **Tests.** `TestAMemberWhosePortsAloneAreCutIsReplaced`, in `test/e2e`.
- **Cost.** A member that [drops all messages while it applies a backlog](etcd-overload-memory.md) is replaced too, if that takes so long.
