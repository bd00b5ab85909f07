# A move that was canceled or replaced still landed, and deleted the copy that the operator meant to keep

Found by a tester of [the fix for replaced moves](move-reports-anothers-success.md), a loss. **Fixed.**

- **How it showed.** `archive --to B` was run by mistake, and canceled a second later. The chain showed the old archive. Seconds later the segments were switched to B and deleted from the old one, so removing B lost them.
- **Cause.** A round of repair looked at the order only before it began to copy. A new order does not change a segment's version, which was all that the switch depended on.
- **Fix.** The switch is made only if the chain that it changes still sends the segment there, by an order or by its policy. A copy that has not begun is skipped.
- **Tests.** `TestAMoveThatIsCalledOffWhileItCopiesLeavesTheSegmentWhereItWas`, in `internal/control/repair`.
- **Attack.** Only read. The fix held. Beside it, a round could copy into the placement of an `accept-loss` that had won the same version. It now leaves that alone, which has no test.
- **Cost.** None. A node of 0.1.0 still makes the switch.
