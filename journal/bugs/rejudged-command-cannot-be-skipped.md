# A command that fails only when it is judged again cannot be skipped

Found by a tester, an outage. **Fixed.**

- **How it showed.** A state machine's `Apply` failed on a command whose input a correction had left out. The replica stopped, and `db skip` refused that entry. No release had this, since `110b5a70` has `--force`.
- **Cause.** The reports from before the correction said that the entry had been applied.
- **Fix.** The command takes such an entry from the operator's consent until a replica has got past the correction.
- **Tests.** `TestACommandThatFailsOnlyBehindACorrectionCanBeSkipped`, in `test/e2e`.
- **Cost.** If the replica that proposed the command has restarted since, the skip [needs `--accept-loss`](skip-of-a-dead-replicas-write.md).
