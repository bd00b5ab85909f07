# Clients wait 1.5 s for a node that freezes just after another was lost

Found by a benchmark, a slowdown. **Open.**

- **How it shows.** The log fails over at once, but some clients stay at the frozen node for 1.5 s.
- **Cause.** Only a spare connection tells a client to leave, and those that used the first node wait up to 7 s for their turn to make another.
  A client [takes its turn early](../early-spares.md), but not as a follower, nor while it is dialling the frozen node for another call. In the first eighth of that time only a writer in Go does.
- **What failed.** Opening the turn at the first answer after the failover. A backlog of 200 ms after a single fault then brought 150 of 450 new spares forward.
- **What is mended.** A writer in Go [probes its node](../after-a-kill.md), so it can tell a backlog from a frozen node. A read has no way to send a probe.
- **Test.** `TestFollowersLeaveANodeSoonThatIsLostJustAfterAnother`, in `client`, which is marked.
