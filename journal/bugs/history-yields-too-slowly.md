# Readers of history hold up the appends after a swap

Found by the simulator, a slowdown. **Fixed.**

- **How it showed.** Once `witnessed` was the default rule, an append took 104 and 106 ms with 2 of 14 seeds of the test below, which allows 100.
- **Cause.** Readers of history keep each link's queue near 10 ms, and the appends that a swap has held back then raise it to 25 ms or more. The readers' limit fell by only a fifth in each interval, so that queue stood for over 100 ms. A relayed commit that waits for witnesses passes through five such queues, and a fast one through three.
- **Fix.** [The limit](../../internal/flow/headroom/headroom.go) falls in proportion to the queue, by up to a half, unless a follower has a claim. With the same seeds the slowest append took 79 ms.
- **Tried.** A target of 7 ms still failed with one seed. One of 5 ms passed, but cost the readers 16%. Not raising the limit while the queue is over 5 ms gained nothing. The deeper cut beside claims too made `TestABacklogDrainsBesideFollowersOnANearlySaturatedMachine` fail with 2 seeds of 8, against 1 before. None of those fails now, but the margin is small.
- **Cost.** In that test the readers of history get 6% less. Their least shares are unchanged.
- **Test.** `TestTheLogMovesOntoSlowLinksThatReadersOfHistoryWouldFill` in `test/sim`, unchanged.
