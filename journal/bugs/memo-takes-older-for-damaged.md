# With a memo, one older disk beside a reboot waits for an operator

Found by the simulator, an outage. **Open.**

- **How it shows.** In seed 7101066, on three nodes, one process restarts on a disk that has lost its last write, and the other two machines lose power. The log waits for `node vouch`. Without a memo it serves. Nothing is lost.
- **Cause.** The disk has gone back within one count, so no peer refutes it. Only the memo's extents show the loss, and they make the copy count as damaged and not as older. A damaged copy does no more for a rebooted replica than an absent one.
- **A fix that was taken back.** `b20d5182` reported a copy that is short only of its memo as having gone back, which ended the wait. But when two disks have lost their last write, which the guarantees exclude,
  [a tester](../runs/roll-call-and-memo-attacked.md) saw 55 of 420 seals end before an acknowledged entry, against 9. A restart must be as safe as a pause, and a wait is better than a loss.
- **One reboot is enough.** Seeds 330000000384 (four nodes), 330000101169 and 1330000106220 of `4a8b79b9` stall with one rebooted replica, while the third has only restarted and has its memo. All three pass with `b20d5182` put back.
  A scenario then tried three, four and five nodes, with the third replica left up, restarted or rebooted. With memos, three and four nodes wait in each case and five in none. Without memos nothing waits. The advised vouch ended every wait, and nothing was lost.
- **The third replica cannot decide it.** The two others are a majority without it. They may have committed a batch that it never got, and a reboot onto a disk that lost that batch looks like any other reboot. So a fix for one reboot makes the same trade as `b20d5182`.
- **Not tried.** If the memo held each copy's tail and not its size, a seal could go on whenever another replica reaches that tail.
- **Also seen** in seed 1000008201396 of `ce09cfc3`, and in [about one fresh run of 4,000](../runs/seeds-of-0.3.0.md).
- **Tests.** `TestOneOlderDiskBesideTwoRebootsNeedsNoOperator` and the pinned seeds that name this page, in `test/sim`. `TestTheAdvisedVouchEndsTheWaitOfAnOlderDiskBesideOneReboot` checks the way out.
