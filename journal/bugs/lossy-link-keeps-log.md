# A sequencer whose link has loss and jitter holds appends up for over 10 s

Found by a model testing the core, a stall. **Open.**

- **How it shows.** Five nodes took 15,000 appends a second, while the sequencer's link lost 10 or 20% of its packets and delayed them by up to 20 ms. In two spells of eight, appends waited 12 s. Nothing was lost.
- **Cause.** Read from the code and the timing, and not traced. The sequencer [asks its rivals](../../internal/cluster/health/capacity.go) over its own bad link, and takes a failed call to mean that none is faster. The next comparison comes 8 s later.
  Waits of 2 to 4 s also went on after the log had moved, probably because clients stay at that node.
- **Not tried.** No fix has been tried yet. Try repeating an inconclusive comparison within a second, asking the rivals together, and sending clients away from a node that has lost a log for slowness.
- **Test.** `TestALogLeavesABadLinkThatLosesTheFirstComparison`, in `test/sim`, which is marked. It slows the link and drops those calls, and appends wait 13.8 s. It does not show the later waits.
