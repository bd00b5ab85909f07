# With a memo, one older disk beside a reboot waits for an operator

Found by the simulator, an outage. **Partly fixed.**

- **How it shows.** In seed 7101066, on three nodes, one process restarts on a disk that has lost its last write, and the other two machines lose power. The log waits for `node vouch`. Without a memo it serves. Nothing is lost.
- **Cause.** The disk has gone back within one count, so no peer refutes it. Only the memo's extents show the loss, and they make the copy count as damaged and not as older. A damaged copy does no more for a rebooted replica than an absent one.
- **A fix that was taken back.** `b20d5182` reported a copy that is short only of its memo as having gone back, which ended the wait. But when two disks have lost their last write, which the guarantees exclude,
  [a tester](../runs/roll-call-and-memo-attacked.md) saw 55 of 420 seals end before an acknowledged entry, against 9. A restart must be as safe as a pause, and a wait is better than a loss.
- **One reboot is enough.** Seeds 330000000384 (four nodes), 330000101169 and 1330000106220 of `4a8b79b9` stall with one rebooted replica, while the third has only restarted and has its memo. All three pass with `b20d5182` put back.
  A scenario then tried three, four and five nodes, with the third replica left up, restarted or rebooted. With memos, three and four nodes wait in each case and five in none. Without memos nothing waits. The advised vouch ended every wait, and nothing was lost.
- **The third replica cannot decide it.** The two others are a majority without it. They may have committed a batch that it never got, and a reboot onto a disk that lost that batch looks like any other reboot. So a fix for one reboot makes the same trade as `b20d5182`.
- **Fix.** The memo also holds how far each copy was acknowledged. If the seal's tail reaches that far, the short copy had no part in any commit beyond it, and counts as older. Otherwise the log waits as before, so two older disks hide no more than they did.
  13 of the 16 seeds that showed the bug now pass. Each append takes one more note in the memo, and the two notes together take 58 ns.
- **What is left.** The log still waits in two cases.
  - No other replica has the lost write. Either it never committed, or it did with the replica that has rebooted, whose disk has lost it too. Every disk and memo is the same in both runs, so to go on in the first is to lose an entry in the second.
  - The first machine reboots too, before a seal. Its disk has by then recorded the memo's size, and not its tail. That is so in the other three seeds. To record the tail there too has not been tried.
- **Also seen** in seed 1000008201396 of `ce09cfc3`, and in [about one fresh run of 4,000](../runs/seeds-of-0.3.0.md).
- **Tests.** In `test/sim`, `TestOneOlderDiskBesideTwoRebootsNeedsNoOperator` and `TestAMemoThatIsBeyondEveryCopyHoldsTheLog` show the fix and its bound. `TestAnOlderDiskThatAloneHadTheLastWriteNeedsNoOperator` and two pinned seeds are marked. `TestTheAdvisedVouchEndsTheWaitOfAnOlderDiskBesideOneReboot` checks the way out.
