# A node that stops after the dry run of `accept-loss` adds to the loss

Found in a review and by a tester of the tools, a loss. **Fixed.**

- **How it showed.** The dry run said that positions 10 to 51 would be lost, and that 48 entries would stay. A node was stopped, and the advised command gave up 20 more, which only that node had. Its copy was deleted when it returned.
- **Cause.** Since holes are kept, a range no longer says what is lost inside it.
- **Fix.** The advice has `--keep`, the number of entries that stay, and the command wants it if some are inside the range. The node refuses too if fewer would stay than the command has just been shown.
- **Tests.** `TestAcceptLossGivesUpNoMoreInsideARangeThanItsAdviceWasFor`, in `cli`, and `TestNothingIsGivenUpThatTheOperatorWasToldWouldStay`, in `internal/control/repair`.
- **Attack.** The same tester found that the entries which were promised to the file had no such guard. The number now counts those too: `TestNothingIsGivenUpUnsavedThatTheOperatorWasToldWouldBeSaved`, in `test/sim`.
- **Cost.** A flag, `keep_entries` in the request, and `Log.AcceptLossKeeping` in Go.
