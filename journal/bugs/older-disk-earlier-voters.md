# On six nodes, a disk that remembers an earlier five voters forks the metadata store

Found later, a loss. **Fixed.**

- **How it showed.** One voter of five was cut off while another was replaced. It then acknowledged a write together with the newcomer and a third, and its disk went back to before the replacement.
  The removed voter and two that had missed the write vouched for it. With those two it created a log that existed already.
- **Cause.** [A fifth voter may be promoted without one of the four](store-shrinks-to-two.md), which must then ask the others whom they know. It asked only if its disk knew of exactly four voters.
  It did not ask the partners that it learned of, and took a node that was still starting for an earlier build with nothing to tell.
- **Fix.** Any member of four or more asks its partners for the memberships that they remember, and those in turn, and needs word from every majority among them.
  It disregards a partner that still has a membership which it has itself seen removed, so that it does not wait for a machine that is gone.
- **Tests.** `TestADiskThatGoesBackToBeforeAVoterWasReplacedDecidesNothing`, in `test/e2e`. `TestAnOlderDiskNeedsWordFromEveryPresentMajority`, which draws 20,000 histories of replacements,
  and `TestAMemberDoesNotWaitForThePartnersOfOneThatIsBehind`, in `internal/meta/members`. No model in `spec/` has this rule.
- **Attack.** By reading: two reads of the memberships could be answered out of order. A new membership then counted as removed for good, and every partner that had it was disregarded.
  A read that was overtaken is now repeated: `TestAnOvertakenReadOfTheMembershipsRemovesNone`.
- **Cost.** Two calls to each partner as a member starts, and a list in `node.json` that 0.1.0 ignores.
