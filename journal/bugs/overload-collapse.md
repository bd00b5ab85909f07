# After an overload of slow links, a log stays at a quarter of its rate

REC1, an outage. **Fixed.**

- **How it showed.** The recorder's `overload`, seed 2. On links of 100 Mbit/s a log carried 600 entries of 8 KiB a second. After 15 s at 1,500 it fell to 150 and stayed there when the load had gone, through 97 handovers.
  In the simulator the backlog never drained at 10 Mbit/s, nor at 20 with entries of 1 MB.
- **Cause.** The windows were bounded in bytes and not in time, so on a slow link a queue outlasted the timeouts. A replica that was late dropped out, a sequencer stalled, and a gateway sent everything again. Each of those added to the queue.
- **Fix.**
  - The sequencer's window holds what its last commits show it can commit in half a second, plus the disks' time, and a gateway's what is answered in a second. A sequencer whose commits are slow passes that size to its successor.
  - A gateway that times out goes on with one message. The timeouts are longer for a message of over 256 KiB, and a stall's after a slow commit.
  - The sequencer serves the gateways in turn. Its own used to be first after each handover, and the others' windows closed for it.
  - A replica that is late does not drop out while the majority's batches are queueing too, or wait 100 ms for the network. A batch waits 4 s for an earlier one.
- **Result.** In the simulator, floods cause no handover from 10 Mbit/s up, or from 15 with entries of 1 MB.
  The recorder's `overload` ran with seeds 2 and 608, on four cores of a busy machine. The overload caused no handover, every bare request was answered or refused within 10 s, and the backlog drained in about 40 s.
- **The largest entries.** With entries of 1 MB at 10 Mbit/s a write could still time out behind the others, and the backlog drained through three to eight handovers. A trace showed two causes.
  A window admitted a message whenever any room was left, so one of 1.5 MB held 2 MB, and both batches were late because they shared the link. Now a message of over 256 KiB waits until it fits.
  And a link counted as congested for a second after each slow commit, though those came further apart than that. A replica that lacks a large batch now has three commits' time more.
  Twenty simulated floods had links of 6 to 15 Mbit/s and entries of 256 to 1,000 KiB. Eight drained without a handover before, and 19 after. The first change alone passed the marked test, but failed 8 of 18 like it.
  The one that is left, 1,000 KiB at 6 Mbit/s, does not drain in two minutes, with or without the changes. It is a case of [slow links that stall a log](slow-links-stall-log.md).
- **Tried.** A fixed `MaxLatency` of 150 ms slowed a log on slow disks, and hid a sequencer's slow link from the check that moves its log. A window for each replica gained nothing on a real cluster.
- **Tests.** In `test/sim`: `TestAnOverloadOfSlowLinksCausesNoHandover`, `TestAnOverloadOfVerySlowLinksDrains` and `TestTheLargestEntriesGetThroughVerySlowLinks`. `TestTheLargestEntriesCauseNoHandoverOnTheSlowestLinks` has the largest entries.
  `TestAWindowHoldsWhatItsLinkCarriesInMaxLatency`, `TestGatewaysTakeTurnsAndEachKeepsItsOrder` and `TestASegmentThatBeginsOnAFullLinkKeepsAMemberThatIsLate` are in their packages.
- **Cost.** A new log, or a segment after a failure, starts with a window of 512 KiB and not 2 MiB or more, and a window that a stall has closed takes a few round trips to open. The effect on the benchmarks was not measured.
  A stall is noticed after up to 4.5 s behind a batch of 768 KiB or more, and after up to 3 s if commits were slow already.
  While commits are queueing, or over round trips of 100 ms, a replica whose disk hangs is replaced when a write times out, after 5 s, and not after half a second. No append waits for that.
