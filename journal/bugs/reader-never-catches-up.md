# A follower that is far behind never catches up while round trips vary

CLT4, a broken promise. **Fixed.**

- **How it showed.** On busy machines a follower that was more than 64 MiB behind got 2 MiB/s, so its lag behind a log of 8 MB/s grew from 296,000 to 408,000 entries in 24 s.
  Once the appends stopped it read 74 MB/s on the same machines.
- **Cause.** Such a follower is classed as a reader of history (`gateway/stripes.go`, `virtuallog/read.go`). `headroom` takes round trips that vary by over 10 ms for a full link,
  and holds history at its least share, although sending less does not shorten the queue.
- **Fix.** A follower that reads history has a claim to 1.5 times its log's rate (`headroom/claim.go`), which its node measures from the commit points. The gateway meets each client's claim, and a replica each node's,
  from the followers' share of 32 MiB/s, or beyond it for a log that is faster. A fixed large share would have filled slow links.
- **Tests.** `TestAFollowerThatWasAwayCatchesUpThoughRoundTripsVary`, in `test/sim`, and `TestAFollowerThatIsFarBehindGetsWhatItClaimsAndLittleMore`, in `headroom`. The recorder's `catch-up`, seed 2, holds.
- **Cost.** On a link that really is full, the appends now yield to such a follower: 1.5 times the log's rate for each of its connections, where all history together had 2 MiB/s. With more than eight claims on a node, [they yield in turn](catch-up-starves-appends.md).
  In the simulator, beside twelve of them on links that carry the log three times, [an append takes up to 330 ms](catch-up-slows-appends.md), where it took under 80. In `catch-up` the worst append took 0.5 s, and had taken 0.6.
  A read between nodes has a new optional field, `loglet.Range.CatchUp`. The claim begins at 64 MiB behind, so on such machines the follower of a log of over 32 MiB/s may stay that far behind.
- **Attack.** In `headroom`, twelve claims cut a follower at the tail from 32 to 2.5 MiB/s. A gateway's claims now take one turn together, so it keeps half: `TestFollowersThatAreFarBehindDoNotStarveOneAtTheTail`.
  At a replica, each node's claim still competes with the followers' fetches, which was not measured. With the default shares, twelve followers stalled appends on simulated links of 12 MB/s for seconds, with claims and without.
- **Attack.** A tester found that this fix let 24 or 48 followers [stall the appends on capped links](catch-up-starves-appends.md) for up to 16 s. Many claims are now suspended while frames queue for long.
