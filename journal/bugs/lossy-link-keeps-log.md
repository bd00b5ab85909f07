# A sequencer whose link has loss and jitter holds appends up for over 10 s

Found by a model testing the core, a stall. **Fixed.**

- **How it shows.** Five nodes took 15,000 appends a second, while the sequencer's link lost 10 or 20% of its packets and delayed them by up to 20 ms. In two spells of eight, appends waited 12 s. Nothing was lost.
- **Cause.** Read from the code and the timing, and not traced. The sequencer [asks its rivals](../../internal/cluster/health/capacity.go) over its own bad link, and takes a failed call to mean that none is faster. The next comparison comes 8 s later.
  Waits of 2 to 4 s also went on after the log had moved, probably because clients stay at that node.
- **Fix.** A comparison that no rival has answered is repeated within a second.
- **Test.** `TestALogLeavesABadLinkThatLosesTheFirstComparison`, in `test/sim`. It slows the link and drops those calls. Without the fix, appends wait 13.8 s. It does not show the later waits.
- **Not fixed.** [Those later waits](../../docs/known-issues.md#without-a-test-yet) reached 13.1 s in a run after the fix, and have no marked test yet.
