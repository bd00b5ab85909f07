# A learner that is killed as it starts waits for word from nobody

Found by a tester's reading, a hang. **Fixed.**

- **How it showed.** A new member's node was killed 70 ms after that had started. At its restart it said `it waits for word from ;`, and the store had two voters until `--repair-after` had passed.
- **Cause.** A learner's membership gets its name only once it has announced itself. The node took its own nameless one for a partner.
- **Fix.** It gives that membership its own name. After 30 kills in the first 60 ms, the cluster was whole within 0.4 s or, where etcd had to repeat its announcement, 7 s.
- **Tests.** `TestALearnerThatIsKilledAsItStartsStillGetsItsVote`, in `test/e2e`.
- **Cost.** None.
