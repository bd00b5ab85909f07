# On three nodes, one was cut off and another dies, and the two that are left do not serve

LIM5 on three or four nodes, a hang. **Fixed.**

- **How it showed.** n3 was cut off for `--repair-after`, and lost its vote. n1 died before the cut ended. n2 and n3 served nothing until n1 returned or the store was restored.
  A tester also killed n1, and a second later stopped n3 to replace its disk. A node that stops has a dead voter removed at once, so n2 was left as one of two, and the store had to be restored.
- **Cause.** Three voters shrink to two, so that one of those can restart while the third machine is dead.
- **Why both cannot be had after a reboot.** Say that n2 may go on with a returning n3 when n1 is dead. Take a run in which n3 is dead and n2 restarts. Take another in which n3 returns while n1 is cut off,
  n2 and n3 acknowledge a write, n3 dies, the cut ends, and n2 restarts on its disk from before n3 returned. n1 and n2 hold the same bytes in both, and hear the same.
  If they serve in the first run, they lose that write in the second. So either n2 never goes on with n3 alone, or a restart while n3 is dead waits for `node vouch`.
  The stop is the same choice: n3 cannot know that n1 will return, nor that its own disk is to go, and if it left n1 its vote, its own restart would wait for n1.
- **Fix.** Three voters stay three unless a spare is up. That was tried before and dropped, since it made every restart beside a dead node wait for an operator. With [the memo](../memo.md) only a reboot does.
- **Tests.** `TestTwoOfThreeServeThoughOneOfThemHadBeenCutOff`, `TestThreeServeThoughOneWasDownWhileAnotherStoppedForANewDisk` and `TestBesideALongDeadNodeARestartNeedsNoOperatorAndARebootNeedsAVouch`, in `test/e2e`.
- **Cost.** A reboot beside a long-dead node needs `node vouch --all`, where it needed nothing. The first test's case needed a restore, and needs nothing.
- **The same choice on five nodes.** 0.2.0 promised that an absent voter is removed even with no spare, and also that any four of five nodes serve. A fourth voter that is down is kept for the second promise, against the first.
  The guarantees now say so, which is no fix. `TestADeadVoterOfFourIsNamedAndStaysUntilItIsRetired`, in `test/e2e`, shows it.
