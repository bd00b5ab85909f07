# Clients wait 1.5 s for a node that freezes just after another was lost

Found by a benchmark, a slowdown. **Open.**

- **How it shows.** The log fails over at once, but some clients stay at the frozen node for 1.5 s.
- **Cause.** Only a spare connection tells a client to leave, and those that used the first node wait up to 7 s for their turn to make another.
  The Go client [takes its turn early](../early-spares.md), but not as a follower, nor in the first eighth of that time. The Python and Rust clients never do.
- **Not tried.** No fix has been tried yet. Try opening the turn at the first answer after the failover, and giving the other clients the same rule. More early handshakes may worsen [a storm of reconnections](../reconnection-storms.md).
- **Test.** `TestClientsLeaveANodeSoonThatIsLostJustAfterAnother`, in `client`, which is marked. Followers, Python and Rust have none.
