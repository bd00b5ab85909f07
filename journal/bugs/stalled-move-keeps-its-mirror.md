# A move whose nodes are lost cannot leave a dead mirror

Found by a model testing repair, a stall. **Fixed.**

- **How it showed.** A move waited for its mirror, and the segment's nodes were lost. With the mirror gone for good, no `switchyard archive` ended the move, and `accept-loss` refused, since the archive had the segment.
- **Cause.** [The fix that keeps such a move](loss-ignores-archived-copy.md) never let its target change, because that target was the only source.
- **Fix.** An order that names another archive or mirror gives the move [a new target](../../internal/control/repair/plan.go), which is [filled from the old one](earlier-archive-unused.md). As always, leaving `--mirror` out takes no mirror away.
- **Cost.** None.
- **Test.** `TestAStalledMoveWhoseNodesAreLostCanTakeAnotherMirror` in `internal/control/repair`.
