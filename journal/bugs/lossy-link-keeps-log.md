# A sequencer whose link has loss and jitter holds appends up for over 10 s

Found by a model testing the core, a stall. **Fixed.**

- **How it shows.** Five nodes took 15,000 appends a second, while the sequencer's link lost 10 or 20% of its packets and delayed them by up to 20 ms. In two spells of eight, appends waited 12 s. Nothing was lost.
- **Cause.** Read from the code and the timing, and not traced. The sequencer [asks its rivals](../../internal/cluster/health/capacity.go) over its own bad link, and takes a failed call to mean that none is faster. The next comparison comes 8 s later.
- **First fix.** A comparison that no rival has answered is repeated within a second. A model checking it still saw waits of 13 and 22 s, and a trace then showed three more causes.
  1. The link passed its own load test. Loss holds back each connection by itself, so the test's many carried twice what the log's few did. A link must now carry 64 MiB a second to pass. Below that, a rival must carry twice what it did.
  2. The faster node looked lost, over the bad link, for the 2 s in which the result counted. The comparison is now repeated then, and not after 8 s.
  3. The node's clients stayed after the log had left, since they still heard from it. [A gateway now sends them away](../../internal/log/gateway/lagging.go) if its appends have queued for seconds, while the sequencer and most nodes say that theirs are prompt.
- **What failed.** Telling a lossy link by its silences. Under load, other connections' frames fill them, and even the heartbeats alone stalled for under 2% of the time at a loss of 10%.
- **Result.** The longest waits in three runs of three spells were 6.2, 6.7 and 6.9 s. A model testing the fix saw 9.2 s, with 300 clients at 6,000 appends a second. Waits of up to 4 s go on for clients of that node while its queue keeps emptying.
- **Cost.** A saturated sequencer's load test sends up to 16 MiB where it sent 2. A sequencer of 0.2.0 does not say how it fares, so nobody is sent away for its logs.
- **Tests.** `TestALogLeavesABadLinkThatLosesTheFirstComparison`, `TestALogLeavesALinkThatCarriesMoreFillerThanBatches`, `TestANodeWhoseOwnLinkHoldsAppendsUpNamesTheOthers` and `TestNobodyIsAdvisedToLeaveForAnOverload`, in `test/sim`,
  and `TestAComparisonThatFoundAFasterNodeIsRepeatedAsSoonAsItsResultLapses`, in `internal/control/controller`.
