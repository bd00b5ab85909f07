# With the tests' `--clock-error`, Raft's leader takes every member for mute, or removes none

Found by a tester of the core, a wrong status. **Fixed.** Only that hidden flag shows it, since a clock that is really wrong is so for both times.

- **How it showed.** With the leader's clock 8 s ahead, `status` said for good that no member answered it. With it behind, a member that stayed away was never removed.
- **Cause.** Times that the embedded etcd had taken from the machine were compared with the loop's, which the flag moves.
- **Fix.** They are converted.
- **Tests.** `TestALeaderWhoseClockIsWrongRemovesAMemberThatStaysAway`, in `test/e2e`.
- **Cost.** None.
