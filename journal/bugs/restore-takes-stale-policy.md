# A restore with every disk brings an older policy back

Found in a review and by a tester of the tools, a wrong answer. **Fixed.**

- **How it showed.** A node missed a new policy, and was the first to answer a restore. The log went on with the old one. By reading, so it did if the last begin had been written from a mirror that lacked the policy.
- **Cause.** Once a chain had the last segment, later rounds kept its settings. And a description counted for more than a manifest from before its segment.
- **Fix.** Each round takes the latest manifest's settings, which is safe since they [cannot be changed meanwhile](policy-reverts-in-restore.md). With at most one machine missing, the policy is always a manifest's.
- **Tests.** `TestAPolicyOutlivesARestoreThatANodeWhichMissedItAnswersFirst`, in `test/sim`, and `TestADescriptionDoesNotBringBackAnOlderPolicyThanTheNodesHaveRecorded`, in `internal/recovery`.
- **Cost.** None.
