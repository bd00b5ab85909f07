# A machine of a restore that was lost brings its history back in the place of the log's

Found by a tester of the tools, a loss. **Partly fixed.**

- **How it showed.** Two restores of one backup shared no machine, and each accepted a loss. A machine of the first then returned. The next restore showed the first one's chain, and offered only `accept-loss`.
- **Cause.** Both had gone on in the same era, so the history with more segments counted as the later.
- **Fix.** A later restore goes on at higher positions. So a rebuild leaves out the segments, records and chain that lie below the furthest history, and followed a restore which that has not come through.
  The returning machine still names the lost restore's other nodes, so retire those, or a later restore waits for them.
- **Still open.** If the lost restore had accepted a second loss of the log's end, its positions are the higher for about two days, and its chain is shown, read-only. Wipe such a machine before it returns.
  Left to try: record in each chain when each of its restores began, and disable a log that has two histories until an operator names one.
- **Tests.** `TestAMachineOfARestoreThatWasLostBringsNoneOfItsHistoryBack`, in `test/sim`. `TestAMachineOfALostRestoreThatHadAcceptedTwoLossesBringsNoneOfItsHistoryBack` is marked.
- **Cost.** None.
