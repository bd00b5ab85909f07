# Clients wait 1.5 s for a node that freezes just after another was lost

Found by a benchmark, a slowdown. **Open.**

- **How it shows.** The log fails over at once, but some clients stay at the frozen node for 1.5 s.
- **Cause.** Only a spare connection tells a client to leave, and those that used the first node wait up to 7 s for their turn to make another.
  The Go client [takes its turn early](../early-spares.md), but not as a follower, nor in the first eighth of that time. The Python and Rust clients never do.
- **What failed.** Opening the turn at the first answer after the failover. In a simulated fleet of 2,000 the slowest client still waited 1.5 s. And a backlog of 200 ms after a single fault then brought 150 of the 450 new spares forward, where it had brought none.
  That would feed [a storm of reconnections](../reconnection-storms.md) in every failover, so it was not kept. Giving the other clients the Go client's rule has not been tried.
- **Test.** `TestClientsLeaveANodeSoonThatIsLostJustAfterAnother`, in `client`, which is marked. Followers, Python and Rust have none.
