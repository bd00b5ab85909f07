# `accept-loss` advises giving up what a restarting holder has

Found by the suite, wrong advice. **Fixed.**

- **How it showed.** After a restore, one holder's ring had the last entries of a log. That node restarted by itself, as its witnesses had been retired.
  For that moment `accept-loss` counted those entries as lost. It refused the command that it had advised before, and advised one that would neither keep nor save them.
- **Cause.** A holder that did not answer for some tenths of a second was taken for gone.
- **Earlier fixes** refused the call until the holder had been down for two seconds, which was a guess. A slower restart still lost the entries, since the ring forgot them.
- **Fix.** Nothing rests on the holder's timing: one that comes too late [sets the entries aside](ring-forgets-given-up-entries.md). The call is refused if any node of the segment comes or goes during it, and [the roll call](loss-through-lone-node.md) waits for the absent ones.
- **Tests.** `TestNoLossIsAcceptedWhileTheHolderMayBeRestarting`, in `internal/control/repair`, and `TestADatabaseKeepsItsWritesThroughARestoreThatLacksItsToken`, in `test/e2e`.
