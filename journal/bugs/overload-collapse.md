# After an overload of slow links, a log stays at a quarter of its rate

REC1, an outage. **Partly fixed.**

- **How it showed.** The recorder's `overload`, seed 2. On links of 100 Mbit/s a log carried 600 entries of 8 KiB a second. After 15 s at 1,500 it fell to 150 and stayed there when the load had gone, through 97 handovers.
- **Cause.** The sequencer's window is bounded in bytes and not in time, and its batches are dealt over four connections. So a replica seems late, or misses a batch for a second, and drops out. The replaced segment's frames stay queued, and the next one's wait behind them and fail alike.
- **Fix.** A replica that is late does not drop out while the majority's batches are queueing too, and a batch waits 4 s for an earlier one. In the same scenario the backlog now drained, at 350 to 880 a second,
  and only [a request that waits unread](request-waits-unread.md) broke a promise. In the simulator, floods of 120 MiB cause no handover at 50 and 100 Mbit/s, nor at a gigabit.
- **Still open.** The window is still not bounded in time. That run had 3 handovers that the load alone caused, and 5 s without a commit. In the simulator there are some at 20 and 30 Mbit/s, and at 10 the backlog never drains.
- **Tried.** A `MaxLatency` of 150 ms and a first window of 512 KiB drained the backlog, but would slow a log on slow disks, and hide a sequencer's slow link from the check that moves its log.
  A window for each replica, which closed when batches queued on the network for 100 ms, passed the simulator's test. But the real cluster collapsed as before, and beside the fix above it gained nothing.
  The likely reason is that a link with a short queue drops packets, so that one connection stalls while the others are prompt.
  Closing a window to one message after a timeout, as TCP does, drained the simulator's 10 Mbit/s in 55 s with 3 handovers, but only if the gateways' and the sequencer's both did.
  It was left out: it has not run on a real cluster, and it would hold a log on slow disks to one message a commit.
- **Tests.** `TestAnOverloadOfSlowLinksCausesNoHandover`, in `test/sim`. `TestAnOverloadOfVerySlowLinksDrains` is expected to fail.
- **Cost.** While commits are queueing, a replica whose disk hangs is replaced when a write times out, after 5 s, or once it is 40 MiB behind, and not after half a second. No append waits for that.
  If a batch is lost on its way to a majority, the log is handed over after 1.5 s and not 1 s.
- **Attack.** Traced how a hung, slow or dead replica leaves while commits queue: by a write's timeout, by its lag, or by its heartbeats. Found none that stays. Ran the unit tests and single simulator tests, and no real cluster.
