# On busy machines, a reader of ranges gets 2 MiB/s and never catches up

The recorder, a stall. **Fixed.**

- **How it showed.** In `blackout` on four cores, the disks filled and the log stopped. The record shows why. The reader that allows trims got 2,000 entries a second of a log that was offered 24,000.
  It got little more in the minute after the log had stopped, since the writers' retries kept the machines busy.
- **Cause.** That reader does not follow: it asks again and again for a range. So it had no claim, and `headroom` took the waits for a processor for a full link, and held it at the least share.
  [An earlier fix](claims-starve-on-busy-machines.md) had guessed that it was a follower.
- **Fix.** A node that holds history back now measures its own waits for a processor, as it does for claims. If those have explained its queues for 6 s, every reader that is behind has a claim.
  Such a replica also sends other nodes 1.5 times the rate of its appends, since the reader's own node may be idle.
- **Tried.** A claim for every reader at all times made appends on full links take up to 213 ms, where a test allows 100.
  The followers' share of 32 MiB/s for all history on a busy node let the reader catch up in 3 s. But one late timer would then flood a slow link, so it was not kept.
- **On real processes.** Four nodes were stopped for about 30 ms in each 60, under 6,000 appends of 1 KB a second. The reader began 89,000 entries behind.
  Without the fix it was 40,577 behind after 30 s, and losing ground. With it, it reached the tail in 9 s. That is one run of each, on shared cores.
- **Tests.** `TestAReaderThatPollsCatchesUpOnBusyMachines`, in `test/sim`, and `TestAReplicaThatOnlyWaitsForProcessorsLetsHistoryGainOnTheLog`, in `headroom`.
- **Cost.** On a machine with no processor time to spare, such readers now take theirs from the appends, as followers do.
